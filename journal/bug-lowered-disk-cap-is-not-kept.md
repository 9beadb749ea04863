# A lowered `disk` was neither kept nor shown

**Found by** an independent tester of volunteers' mishaps.

**How it showed.** With `disk` below the use, `server status` gave the use as the limit.

**Cause.** The limit only stops growth, and the status added use and free room.

**Fix.** `server status` shows the setting, and `doctor` says that the cooperative must lower the roster's size. The
server still does not give up groups by itself.

**Cost.** None.

**Test.** `tests/operations/test_mishaps.py`
