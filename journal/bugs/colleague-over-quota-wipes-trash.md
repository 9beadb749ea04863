# A colleague's quota wiped a member's trash

**Found by:** an independent tester of names and the trash.

**How it showed:** Her whole trash, and the 39 files that she was removing, were deleted with 15 GB free.

**Cause:** A trash is charged to whoever first removed something. Filing took any refusal for the remover's own, made room in the
wrong quota, and then deleted the files.

**Fix:** A refusal names the member whom it would have charged. Filing deletes nothing. If the trash's owner has no room, the
remover takes its cost over.

**Cost:** None.

**Test:** `tests/members/test_giving_way.py`, `test_a_colleagues_quota_costs_a_member_none_of_their_trash`. The case that first
showed it passes on real processes.
