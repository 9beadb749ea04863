# A start on an empty folder closed the way back to the substitute (partly open)

**Found by** an independent tester of the servers' fixes, as a lead from reading the code.

**How it showed.** Eight servers ran on substitute folders, in a group's first era. They were started once on empty folders, where they could not catch up, and then on their real disks.
Going [back to the substitutes](no-way-back-to-substitutes.md), as `status` advises, left every file unavailable.

**Cause.** A disk that returns without a log noted the folder of the last run as the missing one. That was the empty folder, so the substitute counted as old.

**Fix.** If the last folder has joined no group, it has acknowledged nothing, and the one before it is noted instead. A start on a further empty folder already passed over such a folder.

**What is left.** If a member makes a file while the empty folders are in use, they join in a new era, and they are the ones that are noted. The first substitutes then count as old once the real disks have been started.
Keeping both would mean rewriting the log at that start, with a crash possible at each step. That was weighed and not built. Putting the first substitutes back before the real disks avoids it.

**Tests.** `test_the_way_back_outlasts_a_start_on_empty_folders_that_never_served` in `tests/simulation/test_carried_shares.py`. What is left is an expected failure in `tests/simulation/test_server_limits.py`.
