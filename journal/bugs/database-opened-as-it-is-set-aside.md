# A commit was lost if its database was opened just as a folder set it aside

**Found by:** an independent tester of the clients.

**How it showed:** On two folders, programs opened a WAL database for each commit. In about 1 of 130 conflicts a commit was in no database,
and stayed in a `-wal` that the status said to delete.

**Cause:** The record was flushed between the check that nobody had the database open and its rename. A program that opened it then wrote its log under the
old name. Replacing, removing and renaming a database had the same race, with a shorter gap.

**Fix:** The folder takes a Linux lease on a database, checks it again, and renames it. A program that opens it meanwhile is held up. If one
has, the rename is undone before it goes on. SQLite's own lock would not do: the program would wait, and then go on with the renamed file.

Linux gives no lease on another user's file. If that is a database in WAL mode, the folder leaves it alone and says so. In the other modes SQLite itself refuses
to write to a file that has lost its name.

**Still open:** On macOS there is only the second check, which sees a program once it has locked the file. No call holds up an `open` there, and a check after the rename would miss a program that has opened
the file but not yet locked it. Refusing as for another user's file would end the syncing of WAL databases there. On Linux, an `open` that has looked up the name but not yet reached the lease is still missed.
The case for macOS of `test_a_database_that_is_opened_just_as_it_is_renamed_keeps_its_commit` is expected to fail.

**Cost:** A colleague's rename of a database now waits while a program has it open for writing, even with no lock. Another user's WAL database gets no colleague's change until it is the member's own.

**Test:** `tests/sync/test_files_in_use.py`, `test_a_database_that_is_opened_just_as_it_loses_its_name_keeps_it` and the next two.
