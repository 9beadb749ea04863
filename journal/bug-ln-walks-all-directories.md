# An `ln` between two aliases reads all of the member's directories

**Found by:** an independent tester of names and the trash.

**How it showed:** With 1,500 unrelated directories it took the tester 11 to 15 s, against 0.8 s without them. Nothing is lost.

**Cause:** The fix in `bug-link-from-trashed-tree-skips-trash.md`. An alias may lead into a removed tree, and a directory does not
know that it is removed, so only a walk can tell.

**Fix:** None: it is kept as the cost of that fix. Reading only the member's listed trashes would miss a tree that a colleague
removed, and a file's last name in use could then skip the trash. That was not tried.

**Cost:** Time, for each such `ln`. Links within one alias, and on the mount, do not pay it.

**Test:** `tests/members/test_known_limits.py`, `test_a_link_between_two_aliases_reads_no_unrelated_directory`, which is expected
to fail.
