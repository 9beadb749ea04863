# A slow `rm -r *` deleted files everywhere

**Found by:** an independent tester of the synced folder.

**How it showed:** `docs/` was deleted on the grid while `rm` worked through `node_modules`.

**Cause:** Deletions waited for one second of quiet, and left-out directories are not watched.

**Fix:** They also wait while directories there have just changed, and for 30 s once a fifth of the folder has gone.
Restoring from the trash afterwards was rejected, since it would undo earlier deletions that were meant.

The first attempt gave up after a minute, and on a busy machine `rm` took 73 s. Now the wait goes on for as long as the
number of names there falls.

**Cost:** Such deletions arrive later. A longer pause, with nothing to see, still lets them through.

**Test:** `tests/sync/test_emptying.py`, `test_deletions_wait_long_once_much_of_the_folder_has_gone` and the one on work
in a left-out directory.
