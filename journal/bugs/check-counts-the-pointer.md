# `check` counted a pointer's shares for the file's

**Found by** an independent tester of the operator's tools.

**How it showed.** With five servers up, `check` and `repair` of a cap whose file had been saved by renaming said five
shares and exited 0. The content had two.

**Cause.** The pointer was followed by a read, which was tried only if it had seven shares.

**Fix.** The inspection takes the successor from the header that it has proved. The answer is about the content, unless
a pointer on the way has fewer shares, and under seven.

**Cost.** None.

**Test.** `tests/operations/test_checking_pointers.py`
