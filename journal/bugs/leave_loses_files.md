# Files were lost with servers that `leave` had released

**Found by** an independent tester who checked a record of clients' requests.

**How it showed.** Nine of ten servers left, three at a time, each after an outage of 25 s. All were told that they
could go, and every file was left with one share.

**Cause.** As in [leave_before_shares_move](leave_before_shares_move.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `tests/repair/test_leaving.py`
