# A directory could not be shared while a colleague worked in it

**Found by** an independent tester of the connectors.

**Seen.** With one SQLite commit a second in a tree of 300 directories, 13 of 14 runs of `share add` failed with "the tree keeps changing". `trash empty` and `history --forget` had the same rule.

**Cause.** A walk misses what is moved from ahead of it to behind it. So it was repeated until two walks saw the same version of every directory, and any new name spoilt that.

**Fix.** A move or a hard link between two directories draws a new mark in their headers. Two walks need only agree on those.

**Not taken.** Stopping when a walk finds nothing new needs no mark. But something that is moved twice dodges both walks, as `versions/test_moving_trees.py` shows.

**Cost.** 11 bytes in the header of a directory that has had a part in a move. Release 0.8.0 draws no mark, so only one of its moves is sure to be noticed.

**Left.** A steady stream of moves between directories still makes these commands fail.

**Test.** `versions/test_moving_trees.py::test_a_search_ends_although_names_keep_changing_within_a_directory`.
