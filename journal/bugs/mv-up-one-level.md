# fsspec's `mv` destroyed files when a merge met its own sources

An independent tester of the connectors found it. `mv("proj/proj/*", "proj/")` replaced a file that had yet to move.
Another tester sent two files to one place by a merge, and by two ways to one directory.

**Cause.** Only the paths of the top pairs were compared, as text.

**Fix.** Merges are planned down to their entries, and places are compared by their directory's index.

**Cost.** Merged directories are listed twice.

**Test.** `tests/members/test_fsspec_overlaps.py`.
