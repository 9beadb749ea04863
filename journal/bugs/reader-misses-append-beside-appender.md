# `tail -f` missed a colleague's appends while a program on the same mount appended

Found by an independent tester of the connectors.

**Cause.** The reader and the appender share a view, and a view that anyone writes to never grew.

**Fix.** If all its writers use `O_APPEND`, the view takes in what others have appended, after each save and when the reader asks. The reader may already have seen
a local append that then lands behind a colleague's, so the colleague's bytes go to the view's end. The view keeps its base, so a truncation is still a conflict.
Saving before each read would have kept the order, but would have held the appender to a few writes a second.

**Cost.** Such a reader can get two devices' appends in another order than the file has. A save that was overtaken reads what overtook it, if a reader is there.
Before Linux 6.6 appends go through the kernel's cache, so the view still does not grow.

**Test.** `tests/mount/test_following.py`.
