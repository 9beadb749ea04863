# An over-quota member's `rm -r` deleted a colleague's files

**Found by:** an independent tester of names and the trash.

**How it showed:** A photo in a directory that the remover had made was gone for good.

**Cause:** Without room for a trash, a member's own rows were freed, with whole trees.

**Fix:** No removal is made final any more. The rows stay held, and are listed, can be emptied, and give way to saves. The old
test demanded the deletion, and was replaced.

**Cost:** Over 1 MB above quota, `rm` alone frees no space, and the member can restore only once there is room.

**Test:** `tests/members/test_giving_way.py`, `test_far_over_quota_nothing_is_deleted_by_a_removal`. The case that first showed it
passes on real processes.
