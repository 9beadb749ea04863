# A withdrawn line kept out the conflict copy of a synced file

**Found by:** an independent tester of the synced folder. [An earlier fix](colleague-makes-left-out-file.md) had caused it.

**How it showed:** `*.pdf` was withdrawn, and the member took `r.pdf` in with `!r.pdf`. Both members edited it, and this one's edit never reached the grid.

**Cause:** The member's `!` lines were tried on the copy's name only.

**Fix:** They are tried on the original's name too, as the list in force does.

**Test:** `tests/sync/test_withdrawn_lines.py`, `test_the_conflict_copy_of_a_file_that_the_member_has_taken_in_is_sent`.
