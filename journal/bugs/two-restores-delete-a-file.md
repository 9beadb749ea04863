# Two restores at once deleted a file

**Found by:** an independent tester of names and the trash.

**How it showed:** Both exited 0, and the file was gone for good.

**Cause:** A name that was already at the target was taken for the second name of a move, and the only one was discarded.

**Fix:** A restore discards no file's name. It repeats the move, which takes the place of a second name or of a link. An emptied
directory is deleted only if it is still empty.

**Cost:** None.

**Test:** `tests/members/test_restoring.py`, `test_two_restores_at_once_lose_nothing`. The case that first showed it passes on
real processes.
