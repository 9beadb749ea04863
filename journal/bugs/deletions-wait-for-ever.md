# No deletion was sent while a program kept a rolling set of files

**Found by:** an independent tester of the synced folder.

**How it showed:** A camera kept its last ten pictures, and nothing left the grid.

**Cause:** One timer served the whole folder, and each deletion restarted it.

**Fix:** Each path has its own. Only a new low in the number of names prolongs it, up to five minutes.

**Cost:** None.

**Test:** `tests/sync/test_emptying.py`, `test_a_rolling_set_of_files_holds_up_no_deletion`.
