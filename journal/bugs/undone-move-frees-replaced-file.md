# A move that was undone could put back a file that it had freed

**Found by:** a reading of the code.

**How it showed:** It takes a name that has eight pointers already.

**Cause:** The replaced file was listed as a ninth pointer, and discarded at once.

**Fix:** With no room for it, it is held like any replaced file until the move is past undoing.

**Cost:** None.

**Test:** `tests/members/test_sleeping_commands.py`, `test_a_move_that_is_undone_puts_back_a_file_that_has_eight_pointers`.
