# After a kill, a moved directory came back with its deleted files

**Found by:** an independent tester of the synced folder.

**How it showed:** The device was killed while saving under `report/`. That was then moved, and a file took its name.

**Cause:** Unrecorded saves under a move that had to wait looked like a colleague's edits, so the file was set aside and
the subtree forgotten.

**Fix:** Nothing is decided for a directory above such an attempt, and nothing is set aside above a move that is under
way.

**Cost:** None.

**Test:** `tests/sync/test_pending_moves.py`,
`test_an_unrecorded_save_does_not_bring_back_a_directory_whose_name_a_file_has_taken`.
