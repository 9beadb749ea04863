# A hard link in the trash made a hopeless save empty the trash

**Found by:** an independent tester of names and the trash.

**How it showed:** The save was refused, and the trash was empty.

**Cause:** A file was counted as room although it had a name in use.

**Fix:** It counts only with the last of its names.

**Cost:** A read of the register for each such file.

**Test:** `tests/members/test_giving_way.py`, `test_a_file_that_has_a_name_in_use_gives_no_room`. The case that first showed it
passes on real processes.
