# An `unshare` with no room for one file left the tree's links dead

**Found by:** an independent tester of the fixes to names.

**How it showed:** They said that the file was deleted, after every repeat.

**Cause:** Links were changed only once every file had moved.

**Fix:** A file that is refused does not stop the others, and the links that were met are changed even after a failure.

**Cost:** None.

**Test:** `tests/members/test_unfinished_unsharing.py`, `test_a_file_that_has_no_room_does_not_hold_up_the_rest_of_its_tree`. The
case that first showed it passes on real processes.
