# The app's upload replaced a database beside its old log

**Found by:** an independent tester of the app.

**How it showed:** The next program played the old `-wal` over the uploaded tables.

**Cause:** `tenfold put` checked for a log, and the page did not.

**Fix:** It makes the same check, and names the log, which can be deleted under Files.

**Test:** `tests/app/test_true_words.py`, `test_an_upload_replaces_no_database_whose_log_would_stay`.
