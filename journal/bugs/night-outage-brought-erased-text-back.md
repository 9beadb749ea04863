# Erased text came back when four holders had been off overnight

**Found** by an independent tester of the servers' core. Minutes were saved, corrected and erased on one day. Four holders returned the next morning, and a colleague could read the first version for eight days.

**Cause.** A holder held a copy until the day on which it learnt of its end. Any four were believed, so the other six rebuilt it.

**Fix.** Votes against count. Nobody lists, adopts or keeps a version for a midnight at which seven had a later one. [The rules](../what-a-midnight-had.md) have the costs and the failed trials.

**Test:** `test_what_was_erased_on_its_own_day_stays_erased_when_holders_come_back` in `tests/versions/test_late_holders.py`, and `tests/operations/test_midnights.py`.
