# A new device could not copy a folder once the founders had left

**Found by** an independent tester of growing grids.

**How it showed.** With every server up, `cp -r` failed with "only 0 of its servers could answer".

**Cause.** A device begins each group with the founders' view. The poll that finds the holders counted as a retry, and
four of those used up its budget.

**Fix.** A group's first poll is free.

**Cost.** In an outage a process may make one more poll for each group that it uses.

**Test.** `tests/simulation/test_founders_gone.py`
