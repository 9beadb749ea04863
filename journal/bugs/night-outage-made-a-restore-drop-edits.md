# A restore took confirmed edits out after four holders had been off overnight

**Found** by an independent tester of the servers' core. `get --at` the evening gave the version of noon with exit 0, and `restore --at` removed two later lines.

**Cause.** The four held the old version with the time of their return as its end, and the listing moved the next version to that time.

**Fix.** The old version is outlived, and an end that four did not see moves nothing without a doubt. [The rules](../what-a-midnight-had.md) have the costs and the failed trials.

**Test:** `test_a_time_after_edits_that_four_holders_missed_overnight_gives_those_edits` in `tests/versions/test_late_holders.py`.
