# Sharing left out what caps still reached (K40)

**Found by:** independent testers of sharing, and a review of the known limits.

**How it showed:** After a refused or interrupted *Stop sharing* it said "No folder is shared". A folder inside a shared one was "no longer shared". An alias, and a file that had been saved by renaming, were never listed.

**Cause:** The page went by `given`, which the top loses first, a pointer never had, and nothing set on an alias.

**Fix:** Rows have two optional marks, `U` until an unsharing has wholly ended and `G` for a pointer that was handed out. Asking for an alias's cap marks its row. `unshare` and the page name each shared directory above.

**Cost:** Two more saves for each unsharing of a directory, and one at the first request for such a cap. What earlier releases handed out that way has no mark.

**Test:** `tests/app/test_true_words.py`, `test_sharing_lists_all_that_a_cap_still_reaches`.
