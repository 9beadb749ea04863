# On 24 servers, `revive DIR/FILE` did not revive the directory on the way

**Found by:** an independent tester of the fixes to names.

**How it showed:** It exited 3, though `revive DIR` worked.

**Cause:** It went to the directories only after one kind of error, and there the read was plainly unavailable.

**Fix:** Any unavailable directory on the way is tried, and its files are counted again at once.

**Cost:** None.

**Test:** `tests/members/test_reviving_trees.py`, `test_a_directory_on_the_way_is_revived_whatever_makes_it_unavailable`. The case
that first showed it passes on real processes.
