# One failure hid that the folder had been emptied

**Found by:** an independent tester of the synced folder.

**How it showed:** With a dead link in the directory, `rm -r *` deleted everything.

**Cause:** A path that was skipped on either side counted as a file that was still there.

**Fix:** A failure on the grid is ignored, and what the scan could not see counts neither way.

**Cost:** None.

**Test:** `tests/sync/test_emptying.py`, `test_a_path_that_has_failed_does_not_hide_that_the_folder_was_emptied`.
