# Restoring a directory brought back a spent journal, which undid commits

Found by an independent tester of the clients, with no fault. After `rm -r` and `trash restore`, a database had lost 6 of 7 committed rows, or was malformed. Every command exited with 0.

**Cause.** A journal or `-wal` that had lived for over 5 s went to the trash when SQLite removed it. A directory that is removed from the bottom up is restored with all that was removed from it without a pause of 5 minutes. So the log came back, and SQLite played it into a newer database.

**Fix.** The mount removes a log for good if the same process holds the lock under which SQLite or DuckDB ends its logs: for SQLite a write lock on the database's lock bytes, for DuckDB one on the whole file. A log that anyone else removes may be needed, and goes to the trash as before. Synced folders send no logs.

**A first fix did harm,** as another tester found. The process and its lock were not enough: `rmtree` by a program with the database open deleted the live log, and DuckDB's close deleted a colleague's at the same name.
The database must now still have its name, and the log must be one that this process has opened. With `synchronous=off` the log went before the database was saved, and a full quota then refused that save. So a database with unsaved changes keeps its log in the trash too.
A program that holds such a lock and removes its live log before its database loses the log, which 0.4.0 kept. That has an expected failure. The fix stays, since the old bug needed only `rm -r` and a restore.

**The option that lost** was to tell at the restore, by the times of the removals. A journal that ended with the last commit looks like one that `rm` took just before its database, and the two need opposite answers.

**A synced folder's undo** of a slow emptying does not have the bug. It makes directories anew, and takes from the trash only the files that the folder itself deleted, by their identity. `tests/sync/test_undoing.py` shows it in `test_a_journal_that_went_to_the_trash_in_another_way_is_not_brought_back`.

**Limits.** A mount of 0.4.0 still puts spent logs into the trash, and so does a database that does not sync.

**Tests.** `tests/mount/test_trash.py`: `test_a_log_that_its_database_has_done_with_is_not_restored_beside_it`, which fails without the fix, and `test_one_that_anyone_else_removes_goes_to_the_trash`.

**Later.** Release 0.6.0 [removes the cause](../trash-decides-late.md), and with it the expected failures above.
