# A list of trashes with two shares stopped every `revive -r`

**Found by:** an independent tester of the operator's tools.

**How it showed:** `revive -r` exited 3 before it revived anything.

**Cause and fix:** As in `bugs/aliases-stuck-at-two-shares.md`. The tester's script passes with that fix.

**Test:** `tests/members/test_reviving_trees.py`, `test_a_list_or_a_directory_with_two_shares_can_be_begun_anew`, whose list of trashes has two shares.
