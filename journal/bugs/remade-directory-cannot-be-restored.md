# A path could not be restored once something new had its name

**Found by** an independent tester of other systems' public bug reports.

**Seen.** Exit code 2, with "the oldest version is from" a moment ago.

**Cause.** The restore began at the deepest thing that has the path now.

**Fix.** It begins at the deepest directory that had its place then, and trashes what is in the way. Directories that only lead to the path are used as they stand.

**Test.** `versions/test_model_tree.py`, which compares every path and moment with snapshots. It fails on 0.6.0 for most seeds, but is not aimed at this case alone.
