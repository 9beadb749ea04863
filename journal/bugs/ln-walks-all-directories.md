# An `ln` between two aliases reads all of the member's directories

**Found by:** an independent tester of names and the trash.

**How it showed:** With 1,500 unrelated directories it took the tester 11 to 15 s, against 0.8 s without them. Nothing is lost.

**Cause:** The fix in `bugs/link-from-trashed-tree-skips-trash.md`. An alias may lead into a removed tree, and a directory does not
know that it is removed, so only a walk can tell.

**Fix:** In part. `alias create` now marks its alias, since such a directory lies in no tree. An `ln` between two of those reads nothing.
For an alias that was added, or made by an earlier release, the walk stays as the cost of that fix.

**Weighed in vain:** Reading only the member's listed trashes misses a tree that a colleague removed, and a file's last name in use could
then skip the trash. Leaving both names unmarked needs no walk, but the first to be removed then goes to the trash, and keeps the caps
working after `rm --final` of the other. Marking each directory of a removed tree costs `rm -r` a save for each.

**Cost:** Time, for each such `ln`. Links within one alias, and on the mount, do not pay it.

**Test:** `tests/members/test_skipping_the_trash.py`, `test_a_link_between_two_aliases_of_their_own_reads_no_other_directory`. In
`test_known_limits.py`, `test_a_link_between_two_aliases_reads_no_unrelated_directory` is expected to fail.
