# A member's removed files did not give way inside a colleague's directory

**Found by:** an independent tester of the fixes to names.

**How it showed:** A save was refused, and `usage` showed no trash.

**Cause:** The fix of a colleague's save deleting a whole tree passed over every tree with another member's file.

**Fix:** The member's own parts of such a tree give way. Each is first removed like any name, and deleted only if the tree is then
still in the trash. Otherwise it is restored.

**Cost:** If the tree is restored just then and the saving device dies, those files are in the trash and not under their names.

**Test:** `tests/members/test_giving_way.py`, `test_of_a_tree_with_a_colleagues_files_only_the_members_own_give_way` and the next.
The case that first showed it passes on real processes.
