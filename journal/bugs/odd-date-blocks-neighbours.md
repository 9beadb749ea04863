# One file with a date after 2262 kept its whole batch from being saved

**Found by:** an independent tester.

**How it showed:** None of 40 new files was saved.

**Cause:** `create_each` checked all times before it gave each upload an outcome.

**Fix:** The check is part of each upload, and a batch is split after any bad input.

**Cost:** None. The odd file is reported until its date is mended.

**Test:** `tests/sync/test_times.py`, `test_a_time_that_the_grid_cannot_hold_keeps_no_other_file_back`.
