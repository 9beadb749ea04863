# A removed log came back beside a database that had been renamed to its name

**Found by** an independent tester of the clients.

**Seen.** After `rm db db-wal` and `mv backup db`, `trash restore --all` put the log beside the backup, whose tables it replaced.

**Cause.** A log stays in the trash if its database has changed since, and a rename to a free name changes no time.

**Fix.** A database that has ever been renamed or moved gets the log only if the directory's history shows that it was the last to have the name when the log was last saved or named. Where history does not go back so far, it gets the log unless the trash has another database of that name.

A first version asked whether it had ever had the name, and took no history for no. Another tester broke both, and a third broke the next, which went by the time of the removal.

**Test.** `versions/test_databases.py::test_a_log_comes_back_beside_a_renamed_database_only_if_that_had_come_before_its_last_save`.

## The fix keeps a database's own log in the trash

After `mv db old; mv new-wal db-wal; mv new db`, the log passes for that of `old`, which was the last to have had the name. Three rules were tried that go by the log's former name. An independent tester broke each, with a foreign log that came back:

| The log belongs to | What broke it |
|---|---|
| the last to have had either name | two deployments through one staging name, and a rollback |
| the one beside it just before its rename | both databases rotated before both logs |
| the first beside it since its last save | a stale database under the staging name, or both logs rotated first and renamed again |

The same renames can mean either, so this stays open. The last rule is kept only as a veto, which can never bring a log back. Without it, a foreign log came back in 24 of 96 rotations in the simulator.
Its cost is that a log which first lay beside a stale database now stays in the trash too, with the warning.

**Tests.** The `xfail` `test_a_log_comes_back_although_it_was_renamed_into_place_before_its_database`, and the two tests after it.

## Without history, two databases that swapped names

After `rm db-wal; mv db broken; mv backup db`, the log came back beside the backup. It now also stays in the trash if another file in the directory has had the database's name, which that file's row says.

**Left.** If the log's own database has left the directory or was deleted for good, nothing remains of it. The directory is then the same as one whose only database was renamed before its log was written, and that one needs its log.

**Test.** `test_without_history_no_log_comes_back_beside_a_database_that_has_swapped_names_with_its_own`.
