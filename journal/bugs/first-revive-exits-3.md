# On a large grid, `revive -r` exited with 3 over locks that had never been made

**Found by:** an independent tester of the fixes to names.

**How it showed:** With 15 of 24 disks lost, all files were saved anew, but the command named locks and change logs as unavailable, also when repeated.

**Cause:** A group that has lost its disks can deny a file only in a new era, and only a creation began one. A lock must not be created by mistake, so
nothing did where the tree had no other file in that group.

**Fix:** `revive` asks the group for a new era, as a creation does, and looks again.

**Test:** `tests/members/test_reviving_trees.py`, `test_a_lease_that_was_never_made_has_its_group_begin_anew`.
