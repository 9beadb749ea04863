# `revive CAP` revived only a pointer

**Found by:** an independent tester of the fixes to saving.

**How it showed:** It said "saved anew", and the cap was still unavailable.

**Cause:** It did not go on to the file that the pointer leads to.

**Fix:** It does.

**Cost:** None.

**Test:** `tests/members/test_reviving_trees.py`, `test_a_cap_that_is_a_pointer_stays_with_its_name`. The case that first showed
it passes on real processes.
