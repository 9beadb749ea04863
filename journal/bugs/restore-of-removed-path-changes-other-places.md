# Restoring a removed path took live files from elsewhere

**Found by** an independent tester of other systems' public bug reports.

**Seen.** A file that had been moved out was moved back and reverted, and a renamed parent got its old name.

**Cause.** Matches were sought under the nearest directory that exists.

**Fix.** They come only from under the path or from a trash. The rest is copied.

**Test.** `versions/test_model_tree.py`, which compares every path and moment with snapshots. It fails on 0.6.0 for most seeds, but is not aimed at this case alone.
