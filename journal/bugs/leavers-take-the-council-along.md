# Leavers took the council's quorum with them

**Found by** an independent tester of the operator's tools.

**How it showed.** Eleven of 21 servers left by the handbook. No view could be published again, and after four restarts
every file was unavailable.

**Cause.** A leaver stays on the councils until a roster retires it, and dropping it needs a poll of the old council,
toward which a revoked key never counts.

**Fix.** A departing server keeps polling its councils. It has left only when each has dropped it, or has three more
than a poll that answer and are staying. `leave` says when it waits for that.

**Cost.** From the eighth leaver of a council of 21 on, the keeper must retire a server before its `leave` returns.

**Test.** `tests/repair/test_leaving.py`
