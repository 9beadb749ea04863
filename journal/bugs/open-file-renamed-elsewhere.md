# A colleague's rename disturbed a program that had the file open

An independent tester of the clients found it. `fchmod` gave `ESTALE`, and a second open under the new name made the
first program's `close` fail.

**Cause.** The new name got a view of its own, and attributes were set under the old name.

**Fix.** Attributes are set under whichever name the file has in its
directory. After a move to another directory they still fail: nothing says where the file went.

Sharing one view between the two names cured the failed `close`, and was undone: two more testers found that mapped pages
of one name then undid synced writes through the other, with no error. The old failure is at least reported.

**Test.** `tests/mount/test_open_files.py`.
