# A restore took files out of a live directory

**Found by:** an independent tester of names and the trash.

**How it showed:** A directory that was shared under a second name was left empty.

**Cause:** All that was in a removed directory counted as removed.

**Fix:** A removed directory that has another name is not entered. Restoring from it gives it its name back.

**Cost:** If that name is in use, the restore is refused.

**Test:** `tests/members/test_restoring.py`, `test_nothing_is_taken_out_of_a_directory_that_has_another_name`. The case that first
showed it passes on real processes.
