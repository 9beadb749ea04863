# A succession that undid `rekey --server` kept servers from catching up

**Found by** an independent tester of the operator's tools.

**How it showed.** Two servers that had been away stayed `catching up` after a `--stolen` succession.

**Cause.** Views had signatures by the undone key, which the successor's roster no longer listed, so they were refused whole.

**Fix.** The first roster lists such keys as ending with the succession, also for servers that the undone rosters admitted. It keeps the last four of each server, so that a thief cannot fill it.

**Cost.** About 40 bytes of the roster for each key.

**Test.** `tests/keepers/test_handover.py`
