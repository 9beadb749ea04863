# A file whose `unshare` was refused could not be restored or moved

**Found by:** an independent tester of names and the trash.

**How it showed:** Both said that it was being unshared, for good.

**Cause:** Nothing took `next_cap` off again.

**Fix:** An unsharing can be called off until the old file is closed. A refusal does that, and so does a restore. The first fix
left a mark for the closer to look for, which a tester pointed out that 0.4.0 does not. Now the old file is saved, and the copy
deleted only if it is unchanged, which stops any release.

**Cost:** None.

**Test:** `tests/members/test_unfinished_unsharing.py`, `test_what_was_being_unshared_can_be_restored_and_unshared_again`. The
case that first showed it passes on real processes.
