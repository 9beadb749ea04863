# `status` exited 0 on a large grid that refused every new file

**Found by** an independent tester of growing grids.

**How it showed.** With 24 of 48 servers full, 99 of 100 files were refused.

**Cause.** It asked whether seven servers of the whole grid had room.

**Fix.** It judges each group by its holders, and counts a server as full once it would refuse one part of an upload.

**Cost.** `status` always asks each server for its groups too.

**Test.** `tests/operations/test_verdicts.py`
