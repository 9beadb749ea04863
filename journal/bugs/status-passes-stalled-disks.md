# `status` and `doctor` exited 0 with four disks hung

**Found by** an independent tester of growing grids.

**How it showed.** No save worked, but all ten servers answered.

**Cause.** A hung server still reports its status.

**Fix.** It counts as silent after 10 s. Each group is judged by its witnesses, with 20 s of grace after a start.

**Cost.** None.

**Test.** `tests/operations/test_verdicts.py`
