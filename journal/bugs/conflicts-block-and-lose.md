# A conflict could block its file, and a directory's lost the files that only it named

**Found by** the design of conflicts, which left both open.

**How it showed.** In the simulator, a file whose list of conflicts was full refused every save once it had twins again. At a full quota, no name could be removed from a directory
that had twins. And a new file that only the losing twin named was freed as an abandoned upload. Since a save waits for its notice, only a 0.4.0 device can have been told that such a file was saved.

**Cause.** A header has room for 16 names. A conflict was made as any file is, without the overdraft. The version that won still expected the new file, and nobody renewed that row.

**Fix.** A full list moves to a file of its own, whose name begins the next list. A directory's conflict gets the overdraft. An expected row stays while a conflict names its file.

**What is left.** A plain file's conflict needs room in the quota, as any copy does. Without it the save is refused and nothing is lost. A 0.4.0 device still frees the expected row,
and shows the file with the earlier list as one conflict.

**Cost.** One more kind of name in the header's list. `Stat.conflicts` counts exactly only up to 16.

**Tests.** `tests/simulation/test_kept_conflicts.py`. It also shows that `revive` keeps the list, which a lead had doubted.
