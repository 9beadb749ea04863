# One server's old outage blocked restores a month later

**Found** by an independent tester of the system's limits. A holder had been off for a week. From day 30 on, recent times were refused for the whole tree, and an expired time gave the version before with exit 0.

**Cause.** The late holder's copy expired a week after the others. It alone then dated that version's end, to its own return.

**Fix.** An end that four did not see starts a gap at the version's own time, and a version began before any midnight at which four had it. A version that is gone is no longer named as a time that works. [The rules](../what-a-midnight-had.md) have the costs and the failed trials.

**Test:** `test_one_holder_that_was_off_for_a_week_decides_nothing_a_month_later` in `tests/versions/test_late_holders.py`.
