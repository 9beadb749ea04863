# A copied folder saved its older files over a colleague's edit

**Found by:** an independent tester of the synced folder.

**How it showed:** `rsync` copied a file, then a colleague's edit of it arrived, then `rsync` copied the record. The
copy sent its older file as an edit.

**Cause:** A copy's record was distrusted for missing files, but trusted for those that differ.

**Fix:** A copy forgets all attempts, and every path whose content or executable bit differs. FAT numbers its inodes
anew at each mount, which looks like a copy, so a lock file with its old ctime still only forgets what is missing.

**Cost:** An edit that was unsent when the folder was copied becomes a conflict copy.

**Test:** `tests/sync/test_copies.py`, `test_files_that_were_backed_up_before_the_record_overwrite_and_delete_nothing`.
