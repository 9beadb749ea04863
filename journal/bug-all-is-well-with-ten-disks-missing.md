# `status` passed a group that had all ten disks missing

**Found by** an independent tester of the operator's tools.

**How it showed.** After one new file, `status` said "All is well" while every older file was unavailable.

**Cause.** It counted the older files that holders knew of, and none knew of any.

**Fix.** A server logs that it began an era with no trace of the earlier ones. `status`, `doctor` and a metric report such groups until the disks
are back, or their volunteers give them up.

**Test.** `tests/simulation/test_long_substitutions.py`
