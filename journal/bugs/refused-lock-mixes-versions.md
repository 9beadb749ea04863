# A reader whose lock was refused got parts of two versions

**Found by** an independent tester of the mount's fixes.

**Cause.** A descriptor counted as a locker from its first request, and lockers are moved to a new version without a mark.

**Fix.** It is a reader like any other until a lock is granted. A refused lock through a read cap no longer moves the file.

**Test.** `mount/test_lockless_readers.py::test_so_is_one_whose_lock_was_refused`.
