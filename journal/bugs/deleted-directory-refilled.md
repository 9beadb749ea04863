# A folder poured its files into any directory that took a deleted one's path

**Found by:** an independent tester of the synced folder.

**How it showed:** After `rm -r` and `trash empty`, the name was used for a link to a colleague's directory, who then
got the member's diary.

**Cause:** The same path with the old directory gone was taken as proof of `unshare`.

**Fix:** `unshare` writes masked hashes of the earlier indexes into section 134 of each new directory, and only that
counts.

**Cost:** A new optional section. After an `unshare` by 0.4.0 the folder stops, until its `synced.db` is deleted.

**Test:** `tests/sync/test_copies.py`, `test_a_directory_that_takes_the_path_of_a_deleted_one_gets_nothing`.
