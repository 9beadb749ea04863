# `unshare` missed a file that was moved meanwhile

**Found by:** an independent tester of the core.

**How it showed:** The owner moved a file up from a deep directory while `unshare` ran. That exited with 0, and the file's old caps went on reading and writing it.

**Cause:** Each directory was listed once, as it got its fresh key.

**Fix:** The tree is then searched for names that may have come from under an old key, and those are unshared, until two searches in a row find none.
A move leaves its token in the entry. Release 0.4.0 clears that, so what was in the tree at the start counts too. Links that were moved are mended by the same search.

**Weighed in vain:** Unsharing every file without a fresh key would end the caps of files that were made safely meanwhile, and never finish in a busy tree.
Nor would waiting until no directory has changed.

**Cost:** Two more reads of each directory and its trash. No save spans two directories, so a file that is moved up again during each of three passes could still slip through.

**Test:** `tests/members/test_unfinished_unsharing.py`, `test_a_file_that_is_moved_up_meanwhile_loses_its_caps_too` and the next two.
