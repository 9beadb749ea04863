# `shutil.copy` of a database on a mount got half a transaction

**Found by** an independent tester of the clients, with no fault.

**Cause.** A reader beside a locker is opened past the kernel's cache, and given its own version. But `sendfile` reads the cache whatever the descriptor's mode, and the locker had filled that with the new version. The mount was never asked.

**Fix.** After its file has moved on, a reader's `close` fails unless one of its own reads has reached the end since. At first an earlier read counted too, which a tester of the fix broke with a checksum before the copy.

**Cost.** A program that keeps such a file open and reads no more gets a needless `ESTALE` from `close`.

**Test.** `mount/test_lockless_readers.py::test_so_is_one_that_gets_the_cache_all_the_same_by_sendfile`.
