# A file that is moved to a left-out directory and saved there at once is deleted

**Found by:** an independent tester of these fixes.

**How it showed:** With no pass between the move and a save by renaming, the grid's file goes to the trash.

**Cause:** It has a new identity before it has been found.

**Fix:** None. Matching by name would hold up the deletion of every `index.js` that a fresh `node_modules` also has, for
good.

**Test:** `tests/sync/test_known_limits.py`, expected to fail.
