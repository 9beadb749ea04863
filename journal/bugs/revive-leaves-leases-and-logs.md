# After `revive`, a file that had once been locked could not be deleted

**Found by:** an independent tester of the fixes to names.

**How it showed:** Its removal, `tidy` and `trash empty` failed for good.

**Cause:** Deleting asked whether the lease existed, which was unavailable.

**Fix:** A lease or change log of an earlier era is deleted without asking. `trash empty` finishes only deletions that began in a
trash.

**Cost:** None.

**Test:** `tests/members/test_reviving_trees.py`, `test_a_file_whose_lease_was_on_the_lost_disks_can_be_deleted`. The case that
first showed it passes on real processes.
