# The trash did not give way for taking over a revoked member's file

**Found by:** an independent tester of names and the trash.

**How it showed:** Every append ended with an unknown outcome.

**Cause:** Room was made only after a plain refusal, and for the file's former owner.

**Fix:** Room is made for the member whom the refusal names, also after an unknown outcome.

**Cost:** The first save still ends with an unknown outcome, since the version that would settle it is refused too. The repeat
works.

**Test:** `tests/members/test_trash_commands.py`, `test_the_trash_gives_way_for_taking_over_a_revoked_members_file`. The case that
first showed it passes on real processes.
