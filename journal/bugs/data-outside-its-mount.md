# Shares went under a bare mount point

**Found by** an independent tester of volunteers' mishaps.

**How it showed.** `data` had been moved to a second disk, and `mount` still named the first.

**Cause.** Nothing related the two settings.

**Fix.** The server refuses an empty data folder that is not under `mount`. One with shares in it still starts, so that
no upgrade fails.

**Cost.** None.

**Test.** `tests/operations/test_mishaps.py`
