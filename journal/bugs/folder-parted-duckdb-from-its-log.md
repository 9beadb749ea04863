# A synced folder parted a DuckDB database from its log

**Found by:** an independent tester of the synced folder.

**How it showed:** Two folders each committed to one database, and one program died with its commit in `d.db.wal`. Both folders said "synced", and the database opened in neither.

**Cause:** Only SQLite's logs were known. The `.wal` was synced as any file, and the database was replaced beside it.

**Fix:** A file that is named and starts as DuckDB's log is a side file, as `-wal` is. It stays on its device, its database is neither sent nor replaced while it is there, and the status says so. Of a log that is in the record, only the deletion is synced. Independent testers broke two other versions: left out, it never left the grid, and synced as any file, it travelled without its database.

**Cost:** Commits are saved only once a program closes the database or checkpoints it. A log that an earlier release has sent holds its database up until that is done in a folder that has synced it, or the log is removed.

**Test:** `tests/sync/test_duckdb.py`.

**A further loss,** found by an independent tester of these fixes. A colleague's deletion of a log that 0.6.0 had synced was applied while a program here had replayed it, but not yet opened it to write.
One more commit and a kill then left a database without the replayed row. The deletion now waits while DuckDB has the database locked. A first try looked only at SQLite's lock bytes, and changed nothing.
`test_it_is_not_deleted_from_under_a_program_that_has_replayed_it` shows it.

**A wrong answer,** found by the same tester. On closing, such a log was deleted from the grid a whole pass before its database was sent, and colleagues went back to the last checkpoint.
Both steps had started together. The database's failed on the log that was still there, and a single pass repeats no failed step. The same happened in the folders that fetched it.
The database now waits for its log's removal. `test_its_commits_stay_on_the_grid_until_the_database_has_them` and the next test show it.

Two files cannot change in one save, so others still saw the last checkpoint while the database was being sent, or if that failed.

| Option | Outcome |
|---|---|
| Upload the database as a new file, and change both names in one edit of the directory | Not built. The database would get a new cap, and leave its history and its sharers behind |
| Send the database first, and then remove the log | Chosen. We had ruled it out, believing that the log would be played twice. A trial with DuckDB 2.0.1 showed that it refuses a log from an earlier checkpoint, with a clear error. Folders fetch no database beside a live log, so they keep the old pair and say that they wait |

The log of an older DuckDB does not name its checkpoint, and could be played twice on a mount, which would be worse than an old answer. At first it still went first, and others lacked its commits until the database arrived.

| Option for such a log | Outcome |
|---|---|
| Remove it just before the save, after the upload | Not built. It narrows the gap, and a failed save still leaves it open |
| Change its version byte first, so that DuckDB refuses it | Not built. It rests on how each old release treats a bad log, and hides the commits if the folder never returns |
| The new file and one edit of the directory, as above | Chosen. Hard links are already sent so. The old file goes to the trash with its caps, which happens once to such a database |

**The same gap in the folders that fetch,** found while fixing that. They removed their log before they downloaded the database, so a failed fetch left the last checkpoint, with either kind of log.
The fetch now removes the log once it has the new file. That alone was not enough: a pass lists directories before it checks files, and so planned the removal with no fetch beside it. The removal now first asks for the database's version.
`test_a_folder_keeps_a_synced_log_until_it_has_fetched_its_database` shows it.
