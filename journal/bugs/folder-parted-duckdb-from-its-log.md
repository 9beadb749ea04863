# A synced folder parted a DuckDB database from its log

**Found by:** an independent tester of the synced folder.

**How it showed:** Two folders each committed to one database, and one program died with its commit in `d.db.wal`. Both folders said "synced", and the database opened in neither.

**Cause:** Only SQLite's logs were known. The `.wal` was synced as any file, and the database was replaced beside it.

**Fix:** A file that is named and starts as DuckDB's log is a side file, as `-wal` is. It stays on its device, its database is neither sent nor replaced while it is there, and the status says so. Of a log that is in the record, only the deletion is synced. Independent testers broke two other versions: left out, it never left the grid, and synced as any file, it travelled without its database.

**Cost:** Commits are saved only once a program closes the database or checkpoints it. A log that an earlier release has sent holds its database up until that is done in a folder that has synced it, or the log is removed. The log then goes one round before the database is sent, and others meanwhile see its last checkpoint.

**Test:** `tests/sync/test_duckdb.py`.
