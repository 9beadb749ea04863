# Removing an empty directory just after moving it was refused

**Found by:** an independent tester of names and the trash.

**How it showed:** 30 of 40 removals blamed someone else.

**Cause:** The move's own clean-up dropped the register between the lookup and the mark.

**Fix:** The mark accepts an entry that has become a sole name again.

**Cost:** None.

**Test:** `tests/members/test_sleeping_commands.py`, `test_an_empty_directory_can_be_removed_just_after_its_move`. The case that
first showed it passes on real processes.
