# Long after a restore, a rotated log came back as a conflict copy

**Found by:** an independent tester of the synced folder.

**How it showed:** A restored folder had been all synced for a minute. A log was rotated on the grid, or a file removed and made anew, empty. Its old content came back for everyone as a conflict copy.

**Cause:** The rule that keeps the whole of a [half-restored file](half-restored-file-keeps-name.md) held until the folder was started again.

**Fix:** It ends for each file once that is found on the grid, since it was then not deleted after the backup.

**Test:** `tests/sync/test_undoing.py`, `test_a_log_that_is_rotated_once_a_restored_folder_is_synced_leaves_no_copy`.
