# A lowered `disk` was neither kept nor shown

**Found by** an independent tester of volunteers' mishaps.

**How it showed.** With `disk` below the use, `server status` gave the use as the limit.

**Cause.** The limit only stops growth, and the status added use and free room.

**Fix.** `server status` shows the setting, and `doctor` says that the cooperative must lower the roster's size. On
14 real servers, `coop change --disk` then took one from 47 MB to 2 within 45 s. A server does not give up groups by itself: the others would
send them back, since the roster prefers it. The handbook promises only that lowering `disk` removes nothing.

**Cost.** None.

**Test.** `tests/operations/test_mishaps.py`
