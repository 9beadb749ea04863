# `revive` was refused beyond half the quota

**Found by** an independent tester, on real processes, after seven disks were emptied.

**Cause.** A revival seals the whole file anew, so servers took it for a rewrite that a full history refuses.

**Fix.** It is signed as `UNREFUSED`, as a restore is.

**Test.** `tests/versions/test_reviving.py`.
