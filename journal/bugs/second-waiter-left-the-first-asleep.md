# A second task that waited for a round left the first asleep for good

**Found** by an independent tester, by reading. Two windows of one read of an earlier version could both wait for the same listing.

**Cause.** A `Signal` had room for one waiter, and its timer ended only the newest.

**Fix.** Further waiters get signals of their own.

**Test:** `test_a_signal_wakes_every_task_that_waits_for_it` in `tests/versions/test_large_pasts.py`.
