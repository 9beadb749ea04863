# Repeating `alias add` after a cut-off `unshare` lost the tree

**Found by:** an independent tester of members' devices.

**How it showed:** The alias and the old cap both said that the file was no longer shared.

**Cause:** `Aliases.add` rewrote the row, and so dropped `next_cap`, the only copy of the fresh key.

**Fix:** It reads the row as any lookup does, and leaves an existing entry as it is.

**Cost:** None.

**Test:** `tests/members/test_sleeping_commands.py`, `test_adding_an_alias_again_keeps_the_key_of_an_unfinished_unsharing`. The
case that first showed it passes on real processes.
