# A last name in use still skipped the trash, after a restore or an `unshare`

**Found by:** an independent tester of the fixes to names.

**How it showed:** The name could not be restored once the older entry was gone.

**Cause:** A name that was filed as the last one kept its mark of being in use, and `unshare` marked every name. So did removals
by 0.4.0.

**Fix:** Every name that is filed loses the mark, `unshare` copies the marks as they are, and `tidy` and `usage` take them off
what is in the trash.

**Cost:** Until one of those two has run, a tree that 0.4.0 removed can still make another name spare.

**Test:** `tests/members/test_skipping_the_trash.py`, `test_also_if_that_one_was_the_last_in_use_when_it_went_there` and its
neighbours. The case that first showed it passes on real processes.
