# A synced folder saved a database under another one's log

**Found by:** an independent tester of the clients.

**How it showed:** A colleague opened a WAL database on a mount while a folder uploaded its change. Or a crashed program had left a `-wal`
on the grid, and the folder added a database of that name. Either way the log was played into the folder's version, and its 600 rows were gone everywhere.

**Cause:** The folder asked whether a database was in use only before the upload, and looked for stray logs only on its own disk.

**Fix:** It holds the mount's lease during the save. If the outcome is unknown it lets the lease run out, so that the next holder has the save
refused. Asking again after the upload would only have narrowed the race. A database is not added or renamed to where the grid has a live log.

**Cost:** Each save of a database takes two more small saves, of the lease, and four more reads. Programs on mounts find it locked meanwhile. After a kill
during such a save, mounts wait 15 s for that database, and folders up to 75 s.

**Test:** `tests/sync/test_databases.py`, `test_nobody_there_can_begin_a_log_while_it_is` and `test_no_database_is_sent_to_where_another_has_left_its_log`.
