# Emptying the folder during a fetch deleted everything

**Found by:** an independent tester of the synced folder.

**How it showed:** `rm -r *` while a large file arrived deleted all the others everywhere.

**Cause:** The verdict waited for the fetch, whose file then showed that the folder was not empty.

**Fix:** The verdict is applied at once, and files fetched since just before the first deletion do not count.

**Cost:** Deleting all other files within 3 s of a fetch is undone.

**Test:** `tests/sync/test_emptying.py`, `test_a_folder_that_is_emptied_during_a_fetch_deletes_nothing`.
