# A large folder missed edits in what was shared while it was stopped

**Found by:** an independent tester of the synced folder.

**How it showed:** The files stayed old under `synced`.

**Cause:** The directory had no log to write to, and a new, empty log passed for no change.

**Fix:** All under a shared directory is checked if the bookmark has no position in its log.

**Cost:** One or two checks of that directory; one at each start for a read-only link with no log.

**Test:** `tests/sync/test_links.py`, `test_a_large_folder_finds_edits_in_what_was_shared_while_it_was_stopped`.
