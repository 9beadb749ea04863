# After ten absent servers were admitted, no restart ended

**Found by** an independent tester who checked a record of clients' requests.

**How it showed.** A rolling restart of the ten real servers ended all reads and saves.

**Cause.** The view named a council of twenty, of which ten existed, so no bid could be published.

**Fix.** As in [admit_ends_reads](admit_ends_reads.md).

**Cost.** The same.

**Test.** `tests/simulation/test_absent_newcomers.py`, and `model/changes.py`, which came first.
