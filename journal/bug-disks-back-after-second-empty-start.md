# Real disks counted as old after two starts on empty folders

**Found by** an independent tester of the operator's tools.

**How it showed.** Seven servers ran on empty folders that did not outlast a restart. When the real disks came back, old
files stayed unavailable.

**Cause.** The second empty folder made the first substitute the missing one, and ended the log.

**Fix.** While substitutes have served only in new eras, one log goes on, and any of the last eight folders or the real
one may return. Keeping only the first, as the report proposed, would have made a true replacement count as old.

**Cost.** The record beside the keys has one more field.

**Test.** `tests/simulation/test_repeated_losses.py`
