# After an upgrade, an edit on a replugged stick became a conflict copy

**Found by:** an independent tester of these fixes.

**How it showed:** Once for each such folder.

**Cause:** 0.4.0's record lacks the note that tells a remount from a copy.

**Fix:** There the time in the lock's old identity stands in for it.

**Cost:** None.

**Test:** `tests/sync/test_copies.py`, `test_on_fat_only_a_file_with_a_new_time_is_taken_for_an_edit`.
