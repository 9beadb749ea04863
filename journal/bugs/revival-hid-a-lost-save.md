# After a revival, a time gave an older version as if it were exact

**Found** by an independent tester of the operator's tools. Seven disks were lost with the last save. After `revive`, `get --at` its time gave the save before, with exit 0.

**Cause.** The holders dated the older version's end by the revival, although none had seen what came between.

**Fix.** A version is certain only as far as four saw it. Revivals need no rule of their own. [The rules](../what-a-midnight-had.md) have the costs and the failed trials.

**Test:** `test_the_time_of_a_save_that_was_lost_with_seven_disks_gives_an_error_after_the_revival` in `tests/versions/test_late_holders.py`.
