# A suspended folder renamed a database after it had lost the lease

**Found by:** an independent tester of the synced folder.

**How it showed:** A folder was suspended for over 15 s while it renamed a WAL database. A colleague's mount took the lease over and committed.
The folder woke and finished the rename, so the commits stayed in the old name's `-wal`.

**Cause:** Taking over a lease refuses the last holder's saves of the file, but not a rename, and the folder never checked that it still had the lease.

**Fix:** It checks before the rename and after it. If the lease has been lost by then, and only the old name has a log, it renames the database back, and tries again later.
A folder that is killed or cut off between those two renames still leaves the log behind, and so does a program that has taken the lease
and begins its log only after that check.

The first fix renamed it back whenever the lease was lost. A second tester showed that this parted it from the log of a program that had opened the new name.
A third showed that a stray, empty `-wal` at the new name then kept it from going back. A log with commits now outranks an empty one.

**Test:** `tests/sync/test_databases.py`, `test_a_rename_is_undone_if_the_lease_was_lost_during_it` and the next two.
`test_a_commit_is_kept_if_the_folder_that_lost_the_lease_stops_as_it_wakes` is expected to fail.
