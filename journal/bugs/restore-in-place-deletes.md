# A backup that was restored in place deleted and overwrote colleagues' work

**Found by:** an independent tester of the synced folder.

**How it showed:** `rsync -a --delete` onto a running folder. A colleague's new file went to the trash, and their edit
was replaced.

**Cause:** Only the lock file told a restore, and `rsync` leaves that alone.

**Fix:** The record also notes its own inode, and counts its changes. The count is kept beside it and in the device's
mark, so a restore that writes in place shows too. A running folder checks before each step, and starts again as a copy.
Since the restore may go on after that, files that then go or get an old time are also compared afresh for a while.

**Cost:** For 10 s after a restore is noticed, deletions are undone. For ten minutes, a file that is saved with an old
time becomes a conflict copy.

**Test:** `tests/sync/test_copies.py`, `test_a_restore_under_a_running_folder_overwrites_and_deletes_nothing`.
