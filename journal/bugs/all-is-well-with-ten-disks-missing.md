# `status` passed a group that had all ten disks missing

**Found by** an independent tester of the operator's tools.

**How it showed.** After one new file, `status` said "All is well" while every older file was unavailable.

**Cause.** It counted the older files that holders knew of, and none knew of any.

**Fix.** A server logs that it began an era with no trace of the earlier ones. `status`, `doctor` and a metric report such groups until the disks
are back, or their volunteers give them up.

A later tester found the same after an upgrade: release 0.4.0 did not log that. A group is now also reported if all ten holders await a disk and none knows of an older file.

That gives a false alarm, as another tester found, if a group lost seven disks, was revived, and later had its other three replaced while nobody removed `progress/substitute*`.
The alarm names that step, and it ends the alarm. The fix stays, since a false "all is well" is worse. This has an expected failure.

**Test.** `tests/simulation/test_long_substitutions.py`
