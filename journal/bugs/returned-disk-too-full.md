# Disks that returned without room never counted again

**Found by** an independent tester of the fix for
[putting-disks-back-loses-new-files](putting-disks-back-loses-new-files.md), which caused it.

**How it showed.** Old and new files together did not fit. Eight servers filled their disks and stayed `catching up`.

**Cause.** Taking in the carried shares was retried until it succeeded, before the server answered.

**Fix.** It takes the smallest first, leaves half of the reserve, and tries the rest again every 30 s while it serves.
`doctor` reports what waits.

**Cost.** New files that do not fit are unavailable until there is room.

**Test.** `tests/simulation/test_carried_shares.py`
