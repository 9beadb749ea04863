# A `mv` that woke from sleep deleted the only name left

**Found by:** an independent tester of members' devices.

**How it showed:** A member removed one of the two names, as the manual says. The move then dropped the other, and the tree was
deleted.

**Cause:** The last step, and its undoing, dropped a name without looking at the other.

**Fix:** Each looks first, and keeps its name if the other is gone. A move can also sleep after looking, so a dropped name that
turns out to be the last goes to the trash. Doing that in every session brought back files that had rightly been replaced, so only
the mover does.

**Cost:** One round trip for each move between directories. A move whose source is removed after its fourth step now keeps the new
name and reports an unknown outcome, where it used to delete the file; the test of that race had demanded the deletion, and was
replaced.

**Test:** `tests/members/test_sleeping_commands.py`, `test_a_move_that_wakes_does_not_delete_the_name_that_was_kept`. The case
that first showed it passes on real processes.
