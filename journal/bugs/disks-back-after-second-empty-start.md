# Real disks counted as old after two starts on empty folders

**Found by** an independent tester of the operator's tools.

**How it showed.** Seven servers ran on empty folders that did not outlast a restart. When the real disks came back, old
files stayed unavailable.

**Cause.** The second empty folder made the first substitute the missing one, and ended the log.

**Fix.** One log goes on and marks each swap, so any of the folders may return, and each is judged by what its successors
did. Keeping only the first, as the report proposed, would have made a true replacement count as old. My first fix kept
the log only if every group had been joined in a new era. Another tester showed that this never holds above ten servers.

**Cost.** The log has a new kind of entry, which 0.4.0 cannot read.

**Test.** `tests/simulation/test_repeated_losses.py`
