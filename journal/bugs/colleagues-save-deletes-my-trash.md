# A colleague's private save deleted a member's removed tree

**Found by:** an independent tester of names and the trash.

**How it showed:** A 5 MB film went to free 10 kB for the author of a comment beside it.

**Cause:** Any tree with one byte of the saver's could give way, whole.

**Fix:** A tree with another member's file is passed over. Deleting only the saver's files in it was rejected: a tree that is
restored meanwhile would lose live files.

**Cost:** Such a tree keeps its space until it expires or is emptied.

**Test:** `tests/members/test_giving_way.py`, `test_a_tree_with_a_colleagues_file_is_passed_over`. The case that first showed it
passes on real processes.
