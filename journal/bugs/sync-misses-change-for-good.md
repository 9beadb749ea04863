# A running folder never fetched a file that was added during a listing

**Found by:** an independent tester of the clients.

**How it showed:** A colleague added a file while the folder listed its directories and uploaded. It never arrived, and
the status said "all synced".

**Cause:** The old entries were stored with the newer version that a step had read meanwhile, so the sweep saw nothing
new.

**Fix:** A listing is stored with its own version.

**Cost:** None.

**Test:** `tests/sync/test_all_synced.py`, `test_a_name_that_is_added_while_its_directory_is_being_listed_is_found`.
