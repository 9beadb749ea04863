# A restore at a full quota deleted the tree that it was restoring

**Found by:** an independent tester of names and the trash.

**How it showed:** The command exited 3, and the tree was gone.

**Cause:** Making the missing parent made room, from the oldest entry of the trash.

**Fix:** A restore makes its directories within the overdraft, and never makes room. The first attempt was still refused on real
servers, since a refused first version is an unknown outcome; the model of files now says that too.

**Cost:** None.

**Test:** `tests/members/test_giving_way.py`, `test_a_restore_at_a_full_quota_deletes_nothing`. The case that first showed it
passes on real processes.
