# A synced folder renamed or deleted a database that was open on a mount

**Found by:** an independent tester of the clients.

**How it showed:** A colleague had a WAL database open on a mount. The folder renamed or deleted it, and the commits stayed behind in the
old `-wal`. If it renamed a directory above it, SQLite skipped its checkpoint, and folders lacked the commits.

**Cause:** The folder looked for side files only in its remembered listing, which can be minutes old. It did not look inside directories.

**Fix:** It asks the grid for the side files just before the step. Before a directory's rename it reads all directories under that, and
asks for the lease of each database that has a side file.

That left a race of a round trip or two, so the folder also holds the lease while it renames or deletes a database.

**Failed attempt:** For a directory it held the leases of up to 64 WAL databases under it. An independent tester of the synced folder found that a Ctrl-C or a kill then abandoned them all.
Taking a lease over saves the database, which other folders count as an edit, so a colleague's unsent deletions were undone: 11 to 16 of 20. Giving the leases back would not cover a kill.
That was worse than the race, and was taken back.

**Still open:** It holds no lease while it renames a directory. A log that is begun there in that moment moves with its
database, so nothing is lost, but folders lack its commits until a program on a mount opens the database again.

**Cost:** One more read of the directory for each rename or deletion of a file, shared between steps, and one of the file if its size is a multiple
of 512. For a database, two small saves of the lease. One read for each directory under a renamed one.

**Test:** `tests/sync/test_databases.py`, `test_one_that_is_opened_there_after_the_plan_keeps_its_log` and the two on `nobody_there_can_begin_a_log`. That for a directory is expected to fail.
`test_a_killed_rename_of_their_directory_undoes_no_deletion` shows what the failed attempt broke.

**Since 0.6.0** a folder takes no lease, and what was open here is closed: see [databases-have-sides.md](../databases-have-sides.md).
