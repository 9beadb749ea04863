# Restoring an older backup sent what was being kept out

**Found by:** an independent tester of these fixes.

**How it showed:** The list no longer named `.env`, and the backup was from before it was noted.

**Cause:** The restore put back an old `left-out` file.

**Fix:** The device's own folder has a copy, which is merged in after a restore, or if the file is lost.

**Cost:** The device's folder holds the names of what is left out.

**Test:** `tests/sync/test_staying_out.py`, `test_what_is_kept_out_stays_out_when_an_older_backup_is_restored`.
