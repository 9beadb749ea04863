# At a full quota, each save asked about 64 entries of the trash

**Seen.** `test_making_and_deleting_files_costs_nothing_lasting` took three to four minutes on a busy machine, and its limit had been raised.

**Cause.** A profile showed that listing the trash was not the cost. Entries were weighed 64 at a time, at about 90 requests each, although the oldest was enough.

**Fix.** The batches grow: 1, 4, 16, 64. With 40 entries a round takes 40 looks, where it took about 2,500. The test takes a minute on a busy machine. A save that needs much room waits for three more batches.

**Left.** Each search still lists the trash. The slow run under the profiler also showed another bug: a removal's notice is a new version, so each file in the trash has a guarded one.
That is 57% of a tiny file's charge, and a quota full of those passes the ceiling once servers have settled them.

**Tests.** `tests/simulation/test_churn_at_the_quota.py`, whose second is the expected failure.
