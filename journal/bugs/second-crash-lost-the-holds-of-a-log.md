# A second crash lost the holds that a start had taken from the log

**Found** by an independent tester of the servers' core, by reading, and then shown in the simulator. A start that had to mend something made a checkpoint. After another crash within a minute, the version of the last midnight was gone on that server.

**Cause.** That checkpoint left the replaced copies out, since they were not yet pinned. Pinning them did not mark their rows as changed, so the next checkpoint skipped them.

**Fix.** A hold on a copy that is in no row and no log marks its file as changed. A crash in the moment between the two checkpoints still loses it there, and repair then brings it from four others.

**Test:** `test_holds_outlast_a_second_crash_after_a_start_that_made_a_checkpoint` in `tests/versions/test_holds.py`.
