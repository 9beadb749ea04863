# `revive` turned a file's only name into a link if 0.4.0 had moved it back

**Found by:** an independent tester of the fixes to names.

**How it showed:** `rm --final` and `unshare` then left its caps working.

**Cause:** The fix in `bugs/revived-name-deletes-moved-file.md` took the register of an earlier move for proof that the name had left. Today's
code gives a name that returns a new token, and so another register. Release 0.4.0 gives it the token 0 again.

**Fix:** For the token 0, a register counts only if it was not deleted before the directory's names last changed.

**Cost:** That compares two devices' clocks. If the last change before the lost move came from a clock that was ahead by more than the time
between the two, the trace is missed. So it is if `revive` is killed, and names change there before it is repeated.

**Test:** `tests/members/test_reviving_trees.py`, `test_so_does_one_that_an_older_release_has_brought_back`.
