# `alias remove` during an `unshare` lost the tree

**Found by:** an independent tester of members' devices.

**How it showed:** Both commands exited 0, and the printed cap said that the file was deleted.

**Cause:** The row was dropped with its `next_cap`.

**Fix:** An alias with a `next_cap` cannot be removed. The test also found an `IndexError` in `unshare` when the alias went just
before its first step, which is now a conflict.

**Cost:** After an interrupted `unshare`, the alias stays until that is repeated.

**Test:** `tests/members/test_sleeping_commands.py`,
`test_an_alias_that_is_removed_during_an_unsharing_stays_or_gives_a_cap_that_works`. The case that first showed it passes on real
processes.
