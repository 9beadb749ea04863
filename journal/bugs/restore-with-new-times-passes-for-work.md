# A slow `cp -r` restore overwrote some newer versions, and undid no deletion

**Found by:** the developers, following a lead of an independent tester of the synced folder.

**How it showed:** `cp -r` put a backup onto a running folder, with `.tenfold-sync` last. A file that was empty in the backup, or had
since been deleted and made anew, lost its newer version. Files that had been deleted to make way for the backup stayed in the trash.

**Cause:** The record knew earlier contents by the file's identity on the grid, and skipped empty ones. A restore goes by paths.
And each file that `cp -r` added had a new time, which counted as the member's work, and so confirmed the deletions before it.

**Fix:** Earlier contents are known by path, empty ones too. A file with such a content is no sign of work.

**Cost:** Emptying a file that was once synced empty keeps its last version in the trash, as an undo does.

**Test:** `tests/sync/test_undoing.py`, `test_a_restore_with_new_times_loses_no_version_of_a_path` and the next.
