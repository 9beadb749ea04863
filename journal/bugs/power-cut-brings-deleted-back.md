# A file that was deleted after a power cut came back

**Found by:** a review of the synced folder's record.

**How it showed:** The power failed after a save had reached the grid. The member then deleted the file, and it was fetched again.

**Cause:** The note of the attempt was not on disk yet, so the save passed for a colleague's edit, which beats a deletion.

**Fix:** Each attempt is put on disk before it can take effect. Steps that start together share that.

**Cost:** One more flush of the record before each batch of changes.

**Test:** `tests/sync/test_power_cuts.py`, `test_a_file_that_is_deleted_after_a_power_cut_during_its_save_stays_deleted`.
