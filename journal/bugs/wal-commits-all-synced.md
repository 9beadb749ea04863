# "All synced" while commits were only in a `-wal`

**Found by:** an independent tester of the synced folder.

**How it showed:** 50 committed rows were not on the grid, and `--once` exited with 0.

**Cause:** A database waited only if its main file had changed.

**Fix:** A synced database with a live `-wal` is listed as waiting.

**Cost:** `--once` exits with 1 while a program has such a database open.

**Test:** `tests/sync/test_all_synced.py`, `test_a_database_whose_commits_are_only_in_its_log_is_waiting`.
