# `unshare` of a tree took a cut-off move for a hard link

**Found by:** an independent tester of the fixes to names, as a lead.

**How it showed:** A move raced `unshare`. An immediate repeat refused the file for "other names that 'ln' gave", though there were none.

**Cause:** The move's hidden row still counted as a name. The manual says that `unshare` looks for such rows, but it did so only for the path that it was given.

**Fix:** Rows in the tree are [freed anyway](unshare-spares-replaced-file.md). For the files that are left, one walk of the member's trees frees those outside it, and the search then takes the files.

**Not a bug:** A move into the tree that is cut off just before its last save really leaves two names, and says that it may have. `unshare` refuses that file until the move is repeated, or the name outside is removed for good.

**Test:** `tests/members/test_unfinished_unsharing.py`, `test_what_a_dead_move_has_left_does_not_pass_for_a_hard_link` and the next.
