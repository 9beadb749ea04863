# A fetched database was corrupted by an old `-wal`

**Found by:** an independent tester of the synced folder.

**How it showed:** A member deleted a crashed database to get a colleague's. SQLite played the old log into the fetched
one, which was then sent.

**Cause:** Logs were looked for only beside a file that was being replaced.

**Fix:** No fetch or rename gives a file a name that has a live log, or a locked `-shm`. The status names the log.

**Cost:** The member has to move or delete the log.

**Test:** `tests/sync/test_files_in_use.py`, `test_no_database_is_put_beside_the_log_of_another`.
