# The catalog's renewal on a full disk could wedge a server, or drop its only sound mirror

**Found by** an independent tester of the fix for [edits that use up the ballast](bug-edits-use-up-the-ballast.md). No release had these three.

| How it showed | Cause | Fix |
|---|---|---|
| After one kill during a renewal, the server later saved and freed nothing, and could not start | Recovery wrote only the last frame to the mirror that had been removed. Rows took the room of its hole, and the next renewal counted on that room | Recovery copies the first mirror back, if that leaves half of the ballast |
| With one bad block in the first mirror, a kill during a renewal left a fresh store | The sound second mirror had been removed | Both mirrors are read first. If either has a bad cell or a hole, the store appends, and renews once there is room |
| On a disk with free bytes and no inodes, deleting files freed nothing | Such a disk counts as having no bytes, so each checkpoint began a renewal, which needs new files | It appends there, as before |

The same tester found an older way to wedge a server: with a few megabytes left, a burst of edits to 300 files made an append that did not fit, and it waited for good beside a catalog that was mostly dead rows.
The cleaner had marked 300 rows to be written again, for which no room is promised. The choice between appending and renewing now counts every row that is to be written, with a kilobyte to spare for each.
A first guess, that rows had only grown more than expected, mended a case in the simulator and left 3 of 9 real servers stuck. Rows that outgrow even the dead room still wait until the volunteer makes room.

**Cost.** Each such renewal reads the catalog twice more. On a full disk, a store with a damaged mirror uses up its ballast as it did before the renewal existed.

**What is left.** A start that finds states lost, or a bad sector at a mirror's end, must begin a generation. On a full disk it still takes the second mirror's room, since it could not start otherwise.
A crash at that moment leaves a fresh store, which vouches for nothing and catches up.

**Tests.** In `tests/store/test_shared_disks.py`: `test_a_mirror_that_a_killed_renewal_has_removed_is_whole_again_at_the_start`, `test_the_second_mirror_keeps_its_room_if_the_first_is_damaged`,
`test_a_disk_that_only_lacks_inodes_keeps_its_catalog_files`, `test_rows_that_grow_in_a_burst_take_the_room_of_the_old_ones` and `test_so_do_rows_that_the_cleaner_has_rewritten`.
