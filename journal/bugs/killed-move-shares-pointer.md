# After a cut-off move, one name read and overwrote the other's new file

**Found by:** an independent tester of names and the trash.

**How it showed:** A public name showed a private file's later text.

**Cause:** Both entries listed the same pointer.

**Fix:** The new name gets the pointers only once the old one is gone.

**Cost:** Two more saves to move a name that has been saved by renaming. If the move dies just then, `tenfold cap` prints another
cap afterwards, and the old one still works.

**Test:** `tests/members/test_sleeping_commands.py`, `test_the_two_names_of_a_move_that_died_are_independent`. The case that first
showed it passes on real processes.
