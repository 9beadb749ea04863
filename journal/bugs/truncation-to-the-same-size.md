# On a mount, a truncation to the size that it saw cut nothing

**Found by** an independent tester of the connectors. After a colleague's save, `ftruncate` and `fsync` succeeded, and the two devices' contents were joined.

**Cause.** Such a truncation counted as an append of nothing, which needs no particular base.

**Fix.** No truncation is an append. Making a file is no longer treated as one, so two devices can still begin one log with `>>`.

**Test.** `mount/test_two_devices.py::test_cutting_a_file_to_the_size_that_it_had_fails_after_anothers_save`.
