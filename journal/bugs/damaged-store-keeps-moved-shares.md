# A store that had lost its log kept the shares of moved slots for good

**Found by** an independent tester of the operator's tools.

**How it showed.** A data folder was restored without its log, after the grid had grown. The shares of slots that had moved stayed on it, even once their files were deleted.

**Cause.** Such a store keeps its files and drops its meta values. Among those are the marks that say where to look for shares to free, on which `leave` and the quotas rely too.

**Fix.** A store that comes up fresh has its marks made again from its files, before the server listens.

**Cost.** One pass over the heads, at that start only.

**A lead that is no bug.** A tester of the fix asked whether a kill before the marks are made loses them. It does not: a store is fresh for as long as it has no meta value, and the marks are the first that a start stores, all in one step.

**Tests.** `tests/repair/test_handing_over.py`: `test_a_store_that_has_lost_its_log_still_frees_the_shares_of_a_slot_that_has_moved`, and `test_a_kill_at_any_moment_of_that_start_loses_no_mark`.
