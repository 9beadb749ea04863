# A deletion returned on the word of an unfinished one

**Found by** an independent tester of the core, on real processes, with three servers stopped.

**How it showed.** A deletion had been cut off after reaching two holders. Its repeat exited 0, and the file lived on.

**Cause.** A deletion that may find no version raised "deleted" from the unsaved header in its way, and `missing_ok` swallowed that.

**Fix.** It saves its own deletion there. Two neighbours, found by reading and not reproduced, are closed too. If the version in the way is a pointer, the deletion is unavailable, since
it may be meant for the successor. And `delete` makes final the last deletion that it saw saved, even if another device's unconfirmed one is newer.

**Cost.** None.

**Test.** `tests/simulation/test_unfinished_deletions.py`.
