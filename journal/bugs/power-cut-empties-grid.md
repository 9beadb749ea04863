# After a power cut, files that had been found equal were saved as empty

**Found by:** an independent tester of the synced folder.

**How it showed:** Files were copied in, found equal to the grid's and recorded. The power failed before write-back, and
the empty files were sent.

**Cause:** Only sent and fetched files were synced to the disk.

**Fix:** Every file and name is synced before an agreement on it is recorded. `syncfs` was not used: it waits for other
programs' writes, and only Linux has it.

**Cost:** An fsync for each file that is found equal, and one of the directory for each step.

**Test:** `tests/sync/test_power_cuts.py`.
