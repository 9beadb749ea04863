# A removed log came back beside a database that had been renamed to its name

**Found by** an independent tester of the clients.

**Seen.** After `rm db db-wal` and `mv backup db`, `trash restore --all` put the log beside the backup, whose tables it replaced.

**Cause.** A log stays in the trash if its database has changed since, and a rename to a free name changes no time.

**Fix.** A database that has ever been renamed or moved gets the log only if the directory's history shows that it was the last to have the name when the log was last saved or named. Where history does not go back so far, it gets the log unless the trash has another database of that name.

A first version asked whether it had ever had the name, and took no history for no. Another tester broke both, and a third broke the next, which went by the time of the removal.

**Test.** `versions/test_databases.py::test_a_log_comes_back_beside_a_renamed_database_only_if_that_had_come_before_its_last_save`.

## The fix kept a database's own log in the trash

After `mv db old; mv new-wal db-wal; mv new db`, the log passed for that of `old`, which was the last to have had the name. Now a log belongs to the database from beside which it was renamed, unless that has been saved since.
A first version took any database that had last had either name. An independent tester showed that after two deployments through one staging name and a rollback, the first database got the second's log.
The next took the one beside the log just before its rename. Another tester rotated both databases before their logs, and the old one's stayed in the trash. So it is now the first that lay beside it from its last save on.
Of 96 rotations in the simulator (each order of the renames and uploads, with and without staging and a rollback), the rule from before these attempts put a foreign log back in 24 and left an own one in 12. This one does neither.

**Left.** If both came from another directory, log first, the log still stays, and the command says so. No row says where a file came from, so this directory's history reads the same as when a stranger's database has followed the log. Only one of the two mistakes loses data.

**Tests.** `test_a_log_comes_back_although_it_was_renamed_into_place_before_its_database`, and the `xfail` after it.

## Without history, two databases that swapped names

After `rm db-wal; mv db broken; mv backup db`, the log came back beside the backup. It now also stays in the trash if another file in the directory has had the database's name, which that file's row says.

**Left.** If the log's own database has left the directory or was deleted for good, nothing remains of it. The directory is then the same as one whose only database was renamed before its log was written, and that one needs its log.

**Test.** `test_without_history_no_log_comes_back_beside_a_database_that_has_swapped_names_with_its_own`.
