# Appends to a replaced file landed in a later one

Found by an independent tester of the clients, with no fault.

**How it showed.** A program kept a new file open, and another was renamed over it before its first save. After a second rename, its appends landed in the live file, and other writes got `ESTALE`.

**Cause.** A file that has no version cannot become a pointer, so the mount did not see that it had ended. Its save then made it, and the second rename made it a pointer, which appends follow.

**Fix.** The mount makes such a file, empty, before it is replaced.

**Test.** `tests/mount/test_open_files.py`: `test_so_do_those_to_one_that_was_replaced_before_its_first_save`. Both cases failed without the fix.
