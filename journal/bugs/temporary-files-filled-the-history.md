# Temporary files filled the history

**Found by** the simulator, when holds were built.

**Seen.** At 80% of the quota, a program that made and removed five files of a 20th of it each day was refused after a few days. And a quota full of tiny removed files refused a new file because history was full.

**Cause.** Temporary files stayed in the trash until a save needed their room. Those that had seen a midnight were then held for eight days. And a removal's notice is a new version, so the same content was guarded a second time.

**Fix.** A running program deletes its temporary files after an hour. If scraps have had to give way within the last hour, it does so after 30 s, or as it ends. A version whose successor only changed the header is not guarded.

The hour alone was not enough, since a program may end before it is over. [Not holding removed versions](../room.md#what-failed) lets a thief erase files.

**Still open.** An independent tester ran a nightly script with one temporary file of 17% of the quota. After a sweep the next run fits, so it does not sweep, and every second file is held. It was refused from the sixth day.
Sweeping when little is free does not help: any file that has seen a midnight is held whenever it goes. The rule would have to go by a file's size against the quota, which was not built.

**Cost.** At a full quota a temporary file can be restored for only half a minute.

**Tests.** `versions/test_limits_of_holds.py::test_temporary_files_that_are_removed_to_the_trash_are_never_refused`, and `simulation/test_churn_at_the_quota.py::test_small_files_in_the_trash_do_not_fill_the_history`. `test_one_large_temporary_file_a_day_is_never_refused` shows what is open.
