# After a power cut, a receiving device undid a colleague's deletion and chmod

**Found by:** an independent tester of the synced folder.

**How it showed:** The record outlasted the cut, the deletion or the mode did not, and the difference was sent. Old
versions also came back as `recovered`.

**Cause:** Those steps did not sync, and the note of a replaced file could be lost while the file stayed.

**Fix:** They sync before they record. A replaced file's name now has the digests that make it spare, so it needs no
note to be deleted.

**Cost:** An fsync for each such step.

**Test:** `tests/sync/test_power_cuts.py`.
