# The documented way to revive a file with a better copy did not work

**Found by:** an independent tester of names and the trash.

**How it showed:** The command failed on the directories above the file.

**Cause:** It opened the path through directories that were still unavailable.

**Fix:** It revives them first, and says so.

**Cost:** None.

**Test:** `tests/members/test_reviving_trees.py`, `test_trashes_and_registers_are_revived_and_so_are_the_directories_on_a_path`.
The case that first showed it passes on real processes.
