# DuckDB's second log was synced as any file

**Found by** an independent tester of the synced folder.

**How it showed.** A program was killed during a checkpoint. The commits made meanwhile were in `d.db.wal.checkpoint`, which reached a colleague without its database.
Their next write removed it, the deletion came back, and the first device recovered its database without those rows.

**Cause.** Only `.wal` was known as DuckDB's log.

**Fix.** `.wal.checkpoint` and `.wal.recovery` are treated in the same way. Restores, `cp`, `mv` and `put` know them too: a restore by name left them behind.

**Test.** `sync/test_duckdb.py::test_the_logs_of_a_checkpoint_stay_with_it_too`, and `versions/test_databases.py::test_a_database_comes_out_of_the_trash_with_its_log`.
