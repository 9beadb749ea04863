# `revive` dropped a file's `once` counts

Found by two independent testers, of saving and of recorded runs.

**How it showed.** After seven lost disks and `revive`, a repeat was applied twice, and the next number was refused for good.

**Cause.** The new version copied only the pointer's section from the one that it salvaged.

**Fix.** It keeps the counts of the salvaged version, which match its content, and the list of conflicts. With new content it
keeps those of the last version that is left, as `replace` does.

**Test.** `tests/simulation/test_revivals.py`: `test_the_counts_of_once_outlast_it`.
