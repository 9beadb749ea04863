# A colleague's lowered quota made a member's `rm` final

**Found by:** an independent tester of the operator's tools.

**How it showed:** All 60 removed files were deleted for good.

**Cause:** A trash is charged to whoever first removed something. Filing took any refusal for the remover's own, made room in the
wrong quota, and then deleted the files.

**Fix:** A refusal names the member whom it would have charged. Filing deletes nothing. If the trash's owner has no room, the
remover takes its cost over.

**Cost:** None.

**Test:** `tests/members/test_giving_way.py`, `test_a_colleagues_quota_costs_a_member_none_of_their_trash`. The case that first
showed it passes on real processes.
