# A restore deleted a live tree

**Found by:** an independent tester of names and the trash.

**How it showed:** After the directory had been linked back, every file in it was deleted, with exit 0.

**Cause:** A name that was already at the target was taken for the second name of a move, and the only one was discarded.

**Fix:** A restore discards no file's name. It repeats the move, which takes the place of a second name or of a link. An emptied
directory is deleted only if it is still empty.

**Cost:** None.

**Test:** `tests/members/test_restoring.py`, `test_a_directory_that_was_linked_back_gets_its_name_again`. The case that first
showed it passes on real processes.
