# Paths led into a directory that had just been replaced

An independent tester of the connectors found it. For a second, opens gave old content, and new files landed in the
trash.

**Cause.** Only a path's last name was checked.

**Fix.** Opens, lookups that ask the grid, listings, removals and renames check the directories above too. If one has
moved, the kernel is made to look the path up again, once for each thread.

**Cost.** One more read for each level of the path. Opens and lookups do those side by side; a listing, removal or
rename below the top waits a round trip more.

A second tester found that `mkdir` then failed in a renamed directory: the kernel does not repeat its lookup. The
request that adds the name is now the one that is turned back.

**Test.** `tests/mount/test_open_files.py`.
