# A store that had lost its log kept the shares of moved slots for good

**Found by** an independent tester of the operator's tools.

**How it showed.** A data folder was restored without its log, after the grid had grown. The shares of slots that had moved stayed on it, even once their files were deleted.

**Cause.** Such a store keeps its files and drops its meta values. Among those are the marks that say where to look for shares to free, on which `leave` and the quotas rely too.

**Fix.** A store that comes up fresh has its marks made again from its files, before the server listens.

**Cost.** One pass over the heads, at that start only.

**Test.** `tests/repair/test_handing_over.py`: `test_a_store_that_has_lost_its_log_still_frees_the_shares_of_a_slot_that_has_moved`.
