# A synced folder renamed or deleted a database that was open on a mount

**Found by:** an independent tester of the clients.

**How it showed:** A colleague had a WAL database open on a mount. The folder renamed or deleted it, and the commits stayed behind in the
old `-wal`. If it renamed a directory above it, SQLite skipped its checkpoint, and folders lacked the commits.

**Cause:** The folder looked for side files only in its remembered listing, which can be minutes old. It did not look inside directories.

**Fix:** It asks the grid for the side files just before the step. Before a directory's rename it reads all directories under that, and
asks for the lease of each database that has a side file.

That left a race of a round trip or two, so the folder also holds the lease while it renames or deletes a database. For a directory it
holds the leases of the databases under it that are in WAL mode. Its own copies tell which those are, so no file on the grid is read.

**Still open:** It holds at most 64, since each must be saved every 3 s, and none of a database that it has not fetched yet, or if its member is far over quota. A log that is begun there in that moment moves with its
database, so nothing is lost, but folders lack its commits until a program on a mount opens the database again.

**Cost:** One more read of the directory for each rename or deletion of a file, shared between steps, and one of the file if its size is a multiple
of 512. For a database, two small saves of the lease. One read for each directory under a renamed one, and two saves for each WAL database there.

**Test:** `tests/sync/test_databases.py`, `test_one_that_is_opened_there_after_the_plan_keeps_its_log` and the two on `nobody_there_can_begin_a_log`. The case with too many databases is expected to fail.
