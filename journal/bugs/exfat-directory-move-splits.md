# On exFAT, a colleague's rename split a directory in two

**Found by:** an independent tester of these fixes.

**How it showed:** New and left-out files stayed under the old name.

**Cause:** The fix for wrong-directory-moved-into-share wanted the recorded identity, which there changes with each new
name.

**Fix:** A local directory that still has one of its synced files is the same, unless the old identity is elsewhere.

**Cost:** None.

**Test:** `tests/sync/test_pending_moves.py`, `test_a_directory_whose_identity_has_not_lasted_is_moved_whole`.
