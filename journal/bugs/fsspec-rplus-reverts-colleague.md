# Two writes in mode `r+` also sent the bytes between them

An independent tester of the clients found it. A colleague's edit between two records was undone.

**Cause.** `io.BufferedRandom` keeps one dirty range, and fills it from what it has read.

**Fix.** A write that does not continue the last one flushes first.

**Cost.** One save for each such write.

**Test.** `tests/members/test_fsspec_saving.py`.
