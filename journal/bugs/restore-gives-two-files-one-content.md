# A restore mixed up hard links

**Found by** an independent tester of recorded requests.

**Seen.** After `ln -f a b`, a restore wrote `b`'s old text into `a`. Other hard links came back apart, or with another name's mode.

**Cause.** Two old files could match one present file, and any namesake could stand in for an old one.

**Fix.** One old file matches one present file, its own key and place first. Every placed name gets its mode.

**Test.** `versions/test_model_tree.py`, which compares every path and moment with snapshots. It fails on 0.6.0 for most seeds, but is not aimed at this case alone.
