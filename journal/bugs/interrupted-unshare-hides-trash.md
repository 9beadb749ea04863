# After a killed `unshare`, a restore left part of the tree behind

**Found by:** an independent tester of names and the trash.

**How it showed:** It exited 0 with files missing.

**Cause:** The trash's listings did not follow `next_cap`, so a closed directory looked empty.

**Fix:** They follow it.

**Cost:** None.

**Test:** `tests/members/test_restoring.py`, `test_a_tree_whose_unsharing_was_cut_off_comes_back_whole`. The case that first
showed it passes on real processes.
