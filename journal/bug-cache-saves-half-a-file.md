# A cache in front of fsspec saved half a file

Found by an independent tester of the clients. An exception inside `with fsspec.open("simplecache::tenfold://...", "wb")` replaced the good file. So did `filecache::`.

**Cause.** The cache collects the content in a file of its own, and sends it however that is closed.

**Fix.** If an exception ends the block, the cache's file is discarded, so its readers do not get the half either.

A second tester showed that the fix missed `with fsspec.open_files(...)`, whose end sends all the files by another way. It also sent them before they were flushed,
and again afterwards, so a clean program published an empty or short version in between. Now a failure discards them all, and otherwise they are flushed first.

**Left.** A plain `close` during a failure still saves, and so does a text `fs.open` on the cache, which ends in one. No fix was tried. `test_a_cached_file_that_is_closed_during_a_failure_is_not_saved` is expected to fail.

**Test.** `tests/members/test_fsspec_libraries.py`.
