# A member's removed files did not give way inside a colleague's directory

**Found by:** an independent tester of the fixes to names.

**How it showed:** A save was refused, and `usage` showed no trash.

**Cause:** The fix of a colleague's save deleting a whole tree passed over every tree with another member's file.

**Fix:** None: it is open. Deleting only the member's own parts of such a tree was tried and undone, because a restore could then
lose files: see `bugs/restore-races-giving-way-both-lose.md`. Nothing is lost by this bug, and `trash empty` frees the space.

**Test:** `tests/members/test_known_limits.py`, `test_a_members_files_give_way_in_a_removed_tree_that_has_a_colleagues_too`, which
is expected to fail.
