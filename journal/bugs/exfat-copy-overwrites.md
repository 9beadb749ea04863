# On exFAT, a restored folder still overwrote a colleague's edit

**Found by:** an independent tester of these fixes.

**How it showed:** As copied-folder-overwrites, on a stick.

**Cause:** That fix took an unchanged ctime as proof of a remount, but exFAT has none of its own.

**Fix:** On such disks a differing file is an edit only if its time is no earlier than the recorded one, and after a
remount than the record itself.

**Cost:** There, an unsent edit can become a conflict copy. An edit made to a stale file after the restore is still
sent.

**Test:** `tests/sync/test_copies.py`, `test_on_fat_only_a_file_with_a_new_time_is_taken_for_an_edit`.
