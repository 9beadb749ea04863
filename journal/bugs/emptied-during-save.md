# Emptying the folder during a save deleted that one file

**Found by:** an independent tester of these fixes.

**How it showed:** The others were fetched again, and the file that was being sent went to the trash.

**Cause:** The fix for emptied-during-fetch no longer waited for running steps, and left their paths in the record.

**Fix:** They are forgotten when their steps end, if they are still missing.

**Cost:** None.

**Test:** `tests/sync/test_emptying.py`, `test_a_file_that_was_being_sent_when_the_folder_was_emptied_is_fetched_too`.
