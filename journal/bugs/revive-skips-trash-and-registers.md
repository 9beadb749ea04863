# `revive -r` left out trashes and registers

**Found by:** an independent tester of names and the trash.

**How it showed:** Afterwards nothing could be restored, and directories and hard links could not be moved, for good.

**Cause:** It walked only the named entries, and no command prints the other files' caps.

**Fix:** One walk finds trashes, hidden rows, registers, pointers, copies and conflicts, for `revive -r`, `check -r` and `repair
-r`. `revive` also does the member's other lists.

**Cost:** A few more round trips for each file in those commands.

**Test:** `tests/members/test_reviving_trees.py`, `test_trashes_and_registers_are_revived_and_so_are_the_directories_on_a_path`.
The case that first showed it passes on real processes.
