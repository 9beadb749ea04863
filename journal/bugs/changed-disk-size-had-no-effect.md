# A changed disk size had no effect

**Found by** an independent tester of the keeper's commands, as two bugs.

**How it showed.** After `coop change --disk`, a running server kept its old size: a full grid stayed full, and a smaller disk was overrun. With trustees, a smaller size stopped no growth for 31 days, even after a restart.

**Cause.** The store got one limit, once, at its start. With trustees that was the former size, which was meant only to keep earlier versions from giving way.

**Fix.** The store gets two limits with every roster. Growth and `status` go by the listed size, and all else by the larger of that and the former one.

A tester of the fix found that history then filled the listed size and did not give way, so that no file fitted. Growth now leaves it out of the count.

**Left.** When the 31 days end, the former size stays until the next roster or restart. It allows no growth.

**Test.** `operations/test_changed_sizes.py`
