# Two crossing `mv -f` deleted both files

**Found by:** an independent tester of names and the trash.

**How it showed:** With both commands paused at certain steps, one name led to a deleted file and the other was gone.

**Cause:** A rename dropped the register of the file that it replaced, while a move of that file had yet to count its token.

**Fix:** A move saves the source's directory again after counting, as `ln` does, and goes on only if the stamp and the register
are unchanged. That also ends a lead: a move that died while its source was replaced left a name that showed the other file.

**Cost:** One save for each move between directories.

**Test:** `tests/members/test_sleeping_commands.py`, `test_crossing_moves_leave_a_file_and_no_dead_name`. The case that first
showed it passes on real processes.
