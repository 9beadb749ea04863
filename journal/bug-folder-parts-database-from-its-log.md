# A synced folder renamed or deleted a database that was open on a mount

**Found by:** an independent tester of the clients.

**How it showed:** A colleague had a WAL database open on a mount. The folder renamed or deleted it, and the commits stayed behind in the
old `-wal`. If it renamed a directory above it, SQLite skipped its checkpoint, and folders lacked the commits.

**Cause:** The folder looked for side files only in its remembered listing, which can be minutes old. It did not look inside directories.

**Fix:** It asks the grid for the side files just before the step. Before a directory's rename it reads all directories under that, and
asks for the lease of each database that has a side file.

A program that opens the database in the one or two round trips between that check and the step is still parted from its log, which stays
on the grid. Holding the lease would close that for a file, at a read of every deleted file to see whether it is a database, but not for a
directory. It was not tried.

**Cost:** One more read of the directory for each rename or deletion of a file, shared between steps. One for each directory under a renamed one.

**Test:** `tests/sync/test_databases.py`, `test_one_that_is_opened_there_after_the_plan_keeps_its_log`. The gap is an expected failure beside it.
