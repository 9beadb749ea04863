# A long `put` ended the caps of a file that got the name meanwhile

**Found by:** an independent tester of members' devices.

**How it showed:** A cap that was given out during the upload said that the file was deleted.

**Cause:** The upload discarded whatever had the name by then.

**Fix:** It hands that file's caps over, as a rename does.

**Cost:** None unless the name is taken.

**Test:** `tests/members/test_sleeping_commands.py`, `test_a_long_put_keeps_the_cap_of_a_file_that_got_the_name_meanwhile`. The
case that first showed it passes on real processes.
