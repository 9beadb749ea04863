# The trash did not give way for taking over a revoked member's file

**Found by:** an independent tester of names and the trash.

**How it showed:** Every append ended with an unknown outcome.

**Cause:** Room was made only after a plain refusal, and for the file's former owner.

**Fix:** Room is made for the member whom the refusal names. At first that was done only after the save had ended with an unknown
outcome, since the version that would settle it is refused too. It is now made at that second refusal, and the save goes on. A first
attempt kept its place on the line meanwhile, and 200 such saves at once then waited for ever in a simulation.

**Cost:** None. If the trash is not enough, the outcome is still unknown: nothing can be saved on the file to settle it.

**Test:** `tests/members/test_trash_commands.py`, `test_the_trash_gives_way_for_taking_over_a_revoked_members_file`, and
`tests/simulation/test_giving_way.py`, `test_the_first_save_to_a_revoked_members_file_is_confirmed`.
