# A slow clock's earlier versions were not repaired from six holders that had crashed

**Found** by an independent tester of the core, on real processes. `repair` exited 0, and two more rounds of new disks erased the versions.

**Cause.** Among fewer than seven, a version whose days are up by the signed time was adopted only if four had seen it replaced. That keeps liars from renewing it for ever, but nobody has seen a save that was replayed.

**Fix.** Four ages that agree within an hour, and leave the version over a day, overrule the signed time. One of them is honest. `model/keeping.py` has the new failure, "unrepaired", and still finds no endless renewal.

**Test:** `tests/versions/test_dates_after_outages.py::test_six_holders_that_crashed_repair_the_versions_of_a_slow_clock`.
