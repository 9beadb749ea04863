# `rm --final` left the caps working after a killed move

**Found by:** an independent tester of names and the trash.

**How it showed:** It exited 0, and the cap still read the text.

**Cause:** The dead move's token kept the file alive, and only the destination knew of it.

**Fix:** A final removal, an `unshare` or a rename over the file that meets such a token looks through the member's trees for the
row, and frees it. Reporting an unknown outcome instead was tried, and failed removals of one of two real names.

**Cost:** Those commands then read all of the member's directories. If the move went to a directory that the member cannot reach,
the removal only warns.

**Test:** `tests/members/test_sleeping_commands.py`, `test_a_final_removal_of_the_only_name_ends_the_caps_after_a_move_that_died`.
The case that first showed it passes on real processes.
