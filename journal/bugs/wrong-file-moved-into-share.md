# A pending move again took a file that had the old name

**Found by:** an independent tester of these fixes.

**How it showed:** A file was moved into a new directory while offline, and a private one took its name on the grid.
That was moved instead.

**Cause:** The comparison for unshare-undoes-own-deletions recorded the other file's identity, so the next plan took it
for the old one.

**Fix:** If the contents differ, the record also drops the local identity, so there is no move.

**Cost:** None.

**Test:** `tests/sync/test_pending_moves.py`,
`test_a_file_that_has_taken_the_old_name_is_not_moved_once_the_new_directory_is_there`.
