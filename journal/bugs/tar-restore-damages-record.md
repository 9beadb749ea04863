# Unpacking a backup over a running folder damaged its record

**Found by:** an independent tester of the synced folder.

**How it showed:** After `tar x`, syncing stopped with "synced.db is damaged" in two runs of three. No file was lost.

**Cause:** tar replaces the lock too, so the folder counted as missing and not as restored. Since an earlier fix,
`Record.close` emptied its log only after a known restore, so the log was played into the restored database.

**Fix:** It also empties the log if the database has another inode.

**Cost:** None.

**Test:** `tests/sync/test_copies.py`, `test_the_log_is_not_played_into_a_record_that_was_restored_with_its_lock`.
