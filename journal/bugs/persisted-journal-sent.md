# A deleted database's persisted journal was uploaded

**Found by:** an independent tester of the synced folder.

**How it showed:** With `journal_mode=PERSIST`, `rm logins.db` sent `logins.db-journal`, which holds its pages.

**Cause:** Such a journal has a zeroed header, and was known only by the database beside it.

**Fix:** A `-journal` that starts with 16 zero bytes is a side file.

**Cost:** An ordinary file with such a name and start is left out, and listed.

**Test:** `tests/sync/test_staying_out.py`, `test_the_persisted_journal_of_a_deleted_database_stays_out`.
