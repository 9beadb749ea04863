# `alias remove` printed one cap and forgot another

**Found by:** an independent tester of members' devices.

**How it showed:** With an `unshare` between the printing and the removal, the tree was left under a key that nobody had.

**Cause:** The removal took whatever the alias had by then.

**Fix:** It is refused unless the alias still has the cap that was printed.

**Cost:** None.

**Test:** `tests/members/test_sleeping_commands.py`, `test_an_alias_is_not_removed_if_its_cap_has_changed_since_it_was_printed`.
The case that first showed it passes on real processes.
