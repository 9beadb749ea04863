# A colleague's private save deleted a member's removed tree

**Found by:** an independent tester of names and the trash.

**How it showed:** A 5 MB film went to free 10 kB for the author of a comment beside it.

**Cause:** Any tree with one byte of the saver's could give way, whole.

**Fix:** Only the saver's own parts of such a tree go. The first fix passed the tree over: see
`bug-colleagues-directory-pins-my-trash.md`.

**Cost:** None.

**Test:** `tests/members/test_giving_way.py`, `test_of_a_tree_with_a_colleagues_files_only_the_members_own_give_way`. The case
that first showed it passes on real processes.
