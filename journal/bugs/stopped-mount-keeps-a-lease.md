# A mount that was stopped could leave a lease held

A developer saw it once in 93 runs of a test, on a very busy machine. Other devices then wait 15 s for the lock.

**Cause,** by reading. On a signal the mount unmounted, and cancelled its conversation with the kernel. If the kernel had ended that first, the cancellation hit the
requests that were being finished, such as the release of a file that had just been closed.

**Fix.** The conversation is told to end, and nothing is cancelled. Pausing real servers did not show the bug, so it is not certain that this was the failure seen.

**Test.** `tests/mount/test_stopping.py`.
