# A second `leave` on eleven servers waited for ever

**Found by** an independent tester of volunteers' mishaps.

**How it showed.** One of eleven had left and was not yet struck off. The next `leave` was accepted, could not be
undone, and never ended.

**Cause.** The command counted the roster's servers, leavers included.

**Fix.** It asks the others, and counts those that answer and are not leaving.

**Cost.** `leave` refuses while fewer than ten others are up. Two that start at the same moment can still both be
accepted; they then wait until a server is admitted.

**Test.** `tests/operations/test_leave.py`
