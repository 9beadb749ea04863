# A replaced version stayed after a lost notice, a failed save and a restart

**Found by** an independent tester of the protocol, on real processes.

**How it showed.** 3 MB that had been replaced were still charged after 90 s and `repair`.

**Cause.** Five holders had receipts under the stamp from before the restart, and five acknowledged under the new one. Seven never agreed.

**Fix.** A holder reports its receipt under the present stamp for as long as its tenure lasts. A save that returns now has its notice anyway.

**Cost.** None.

**Test.** `test_a_replaced_version_is_freed_after_a_claim_on_five_and_a_restart` in `tests/simulation/test_staying.py`.
