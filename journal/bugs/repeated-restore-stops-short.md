# A repeated restore exited 0 with files missing

**Found by:** an independent tester of names and the trash.

**How it showed:** Part of a tree that had been removed over 20 minutes stayed in the trash.

**Cause:** The repeat worked out from what was left when the removal had begun.

**Fix:** The first run records that time in the entry.

**Cost:** One save.

**Test:** `tests/members/test_restoring.py`, `test_a_repeated_restore_brings_back_all_of_a_slow_removal`. The case that first
showed it passes on real processes.
