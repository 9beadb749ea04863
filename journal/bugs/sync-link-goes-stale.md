# A running folder missed edits to a linked file that had been saved by renaming

**Found by:** an independent tester of the clients.

**How it showed:** The folder's copy stayed old, and the status said "all synced".

**Cause:** The sweep compared the pointer's header with its successor's version.

**Fix:** It follows pointers to the file that has the content.

**Cost:** One request more for each such link in a lap.

**Test:** `tests/sync/test_all_synced.py`, `test_the_sweep_follows_a_link_to_a_file_that_was_saved_by_renaming`.
