# A folder that went in the middle of a pass was taken for a restored one

**Found by:** the developers, when `test_a_folder_that_goes_or_is_emptied_deletes_nothing` failed once.

**How it showed:** The log said "being restored from a backup" for a folder that had been renamed away.

**Cause:** A flush of the record took any missing file of its own for a restore. The more frequent flushes made that likelier.

**Fix:** If the lock file has gone too, the folder is missing.

**Test:** `tests/sync/test_copies.py`, `test_a_folder_that_goes_in_the_middle_of_a_pass_is_missing_and_not_restored`.
