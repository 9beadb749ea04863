# An edit that was dated before 1970 arrived with the time 0

**Found by:** an independent tester.

**How it showed:** In the other folder.

**Cause:** A save holds no such time, and the folder recorded the two as agreed.

**Fix:** It is then sent as the entry's time.

**Cost:** A save of the directory.

**Test:** `tests/sync/test_times.py`, `test_an_edit_keeps_a_time_before_1970`.
