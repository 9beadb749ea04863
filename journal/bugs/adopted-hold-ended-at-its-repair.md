# After seven disks were replaced, the version after a held one was dated at the repair

**Found** by reading the servers' core, and shown by an independent tester of the operator's tools. `--at` then refused the current version, and `restore --partial` brought erased text back over it.

**Cause.** A holder that adopted a version which was only held took the moment of adoption for its end.

**Fix.** It adopts the end that four others give, as for history. And a late end moves the next version no further than the first midnight at which four had that one.

**Test:** `test_holders_that_adopt_an_erased_version_learn_when_it_was_replaced` in `tests/versions/test_late_holders.py`.
