# One failing file held up crossed moves for ever

**Found by:** an independent tester of the synced folder.

**How it showed:** Two devices moved two directories into each other, and one also had a file that always failed. An
edit under them was never sent or listed.

**Cause:** Moves gave up waiting only if the plan had no step at all.

**Fix:** A move waits only while some step can lead to the directory that it lacks. Every changed file is listed as
waiting, whether or not it has a step.

**Cost:** None.

**Test:** `tests/sync/test_pending_moves.py`,
`test_crossed_moves_do_not_wait_for_a_step_that_has_nothing_to_do_with_them`.
