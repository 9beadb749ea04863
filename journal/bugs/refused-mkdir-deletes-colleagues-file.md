# A `mkdir` that was refused for quota deleted a colleague's file

**Found by:** an independent tester of members' devices.

**How it showed:** A colleague made the same directory and saved in it, and the refusal then deleted both.

**Cause:** `Directory.make` discarded the name, and with it the tree, without asking whether anyone had made the directory.

**Fix:** It deletes the file only if it has no version, and drops the name after that. If someone has made it, the `mkdir` has
succeeded. A first attempt hid every new entry whose file is deleted, which made listings depend on timing, so the maker now marks
the entry first.

**Cost:** Two more saves when making fails.

**Test:** `tests/members/test_sleeping_commands.py`, `test_a_mkdir_that_fails_keeps_what_another_device_has_saved_in_it`. The case
that first showed it passes on real processes.
