# `cp -a` onto a running folder could damage its record

**Found by:** an independent tester of these fixes.

**How it showed:** The folder noticed the restore, and then stopped with "damaged" or "synced with another directory".

**Cause:** On closing, SQLite copied pages from the log into the restored database.

**Fix:** After a restore has been noticed, the log is emptied before that.

**Cost:** None.

**Test:** `tests/sync/test_copies.py`, `test_a_record_that_was_restored_in_place_is_not_written_to_on_closing`.
