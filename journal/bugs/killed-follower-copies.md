# A folder that was killed as it followed a rename made a conflict copy

**Found by:** an independent tester of the synced folder.

**How it showed:** A second rename came before it started again.

**Cause:** The rename on the disk had no attempt, and passed for the member's.

**Fix:** It is noted first, and recorded if the folder shows it.

**Cost:** A flush of the record, shared by moves that run together.

**Test:** `tests/sync/test_races.py`, the last test.
