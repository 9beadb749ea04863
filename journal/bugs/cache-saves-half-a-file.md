# A cache in front of fsspec saved half a file

Found by an independent tester of the clients. An exception inside `with fsspec.open("simplecache::tenfold://...", "wb")` replaced the good file. So did `filecache::`.

**Cause.** The cache collects the content in a file of its own, and sends it however that is closed.

**Fix.** If an exception ends the block, the cache's file is discarded, so its readers do not get the half either.

A second tester showed that the fix missed `with fsspec.open_files(...)`, whose end sends all the files by another way. It also sent them before they were flushed,
and again afterwards, so a clean program published an empty or short version in between. Now a failure discards them all, and otherwise they are flushed first.

The same tester showed halves saved by pandas, which ends in a plain `close`, and by a transaction inside which the failure was caught.
So the rule now lies in the `close` of the cache's file, and is that of any `w` file on the grid.

**Cost.** A handler that closes a cached file which was opened before the failure gets the exception again, and the file is not saved.

**Test.** `tests/members/test_fsspec_libraries.py`.
