# `status` counted nine shares for ten behind one router

**Found** by rerunning a tester's script for servers that cannot reach each other. It failed in one run of three.

**Cause.** `status` tells the counting holders which of their silent fellows it has heard itself. It learnt of those from the dates of absences, and a server has no date for a fellow that it has not heard since its own start.
The script restarts the three in turn, so nobody named the first. The count was short if one of the other two kept it. The suspected tallies were right.

**Fix.** `Status` gains a trailing field that names every absent fellow.

**Test:** `tests/operations/test_verdicts.py::test_holders_that_only_cannot_reach_each_other_have_their_shares_counted`, with restarts.
