# A suspended folder renamed a database after it had lost the lease

**Found by:** an independent tester of the synced folder.

**How it showed:** A folder was suspended for over 15 s while it renamed a WAL database. A colleague's mount took the lease over and committed.
The folder woke and finished the rename, so the commits stayed in the old name's `-wal`.

**Cause:** Taking over a lease refuses the last holder's saves of the file, but not a rename, and the folder never checked that it still had the lease.

**Fix:** It checks before the rename and after it. If the lease has been lost by then, and only the old name has a log, it renames the database back, and tries again later.
If it is killed or cut off between those two renames, its next pass renames it back. That needs a sign of the takeover, which is a new version with
the synced content: the log would damage any other.

The first fix renamed it back whenever the lease was lost. A second tester showed that this parted it from the log of a program that had opened the new name.
A third showed that a stray, empty `-wal` at the new name then kept it from going back. A log with commits now outranks an empty one.

**Still open:** A program that has taken the lease, and begins its log only after the folder's check, leaves it under the old name. So does one that changes the database under its
new name before a killed folder's next pass. The takeover saves the file, and the rename is a save of a directory, which no server can make depend on that.
Renaming back whenever the lease was lost was tried, and failed as told above.

**Test:** `tests/sync/test_databases.py`, `test_a_rename_is_undone_if_the_lease_was_lost_during_it` and the next four.
`test_a_commit_is_kept_if_its_log_is_begun_just_after_such_a_rename` is expected to fail.

**Since 0.6.0** a folder takes no lease, and what was open here is closed: see [databases-have-sides.md](../databases-have-sides.md).
