# Deletions failed in a directory that had just been moved

**Found by:** an independent tester of the clients.

**How it showed:** They failed with a false "has another name", until the sweep came by.

**Cause:** The cached entry still had the move's register, which had been deleted since.

**Fix:** An entry with a register is read afresh.

**Cost:** One read, for such directories only.

**Test:** `tests/sync/test_all_synced.py`, `test_a_deletion_does_not_go_by_a_register_that_a_finished_move_has_dropped`.
