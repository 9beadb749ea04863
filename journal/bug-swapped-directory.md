# Paths led into a directory that had just been replaced

An independent tester of the connectors found it. For a second, opens gave old content, and new files landed in the
trash.

**Cause.** Only a path's last name was checked.

**Fix.** Opens, lookups that ask the grid, listings, removals and renames check the directories above too. If one has
moved, the kernel is made to look the path up again, once for each thread.

**Cost.** One more read for each level of the path. Opens and lookups do those side by side; a listing, removal or
rename below the top waits a round trip more.

**Test.** `tests/mount/test_open_files.py`.
