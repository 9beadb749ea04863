# A copy that had filled the device's disk kept it full

**Found by** an independent tester of the fix that gives old files history. After that copy ran out of room, a mount's disk stayed at 0 kB free, and the next write got `EIO`.

**Cause.** A spool's files go with their last reference, since threads may still use them. The failure's traceback had one.

**Fix.** Closing a spool that has failed empties its files. At first, threads that were still sealing wrote to them afterwards, and the test failed in 6 runs of 10. Such writes are now dropped.

**Test.** `members/test_spool.py::test_one_that_has_filled_the_disk_gives_the_room_back_although_its_failure_is_kept`.
