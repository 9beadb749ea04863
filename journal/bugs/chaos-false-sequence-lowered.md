# The chaos checker reported "sequence lowered" of a server that had done nothing wrong

Found by a chaos run before release 0.4.0.

**Cause.** A server need not sync the dropping of a replaced share, when the notice comes from a writer that does not wait. Killed in
the next milliseconds, it starts with that share again, beside the newer one. The checker allows for that if a state names the server's
run, which the simulator gives. The chaos run gave every state as run 0, so the share looked newly taken.

**Shown.** The run's own record was not kept. In the simulator of 0.4.0, a kill 2 ms after the drop brought the share back three times of three.
By hand on real processes it did not, in 22 tries, 6 of them on 0.4.0. Today's writers wait for their notice, which is synced.

**Fix.** The chaos run counts each server's starts. Across a restart, "acknowledged but lost" still demands the newest version that the server had reported.

**Test.** `tests/history/test_checker.py`: "a dropped version that is back after a crash" is accepted, and the same states in one run are refused.
That holds without the fix too, which is only in what the chaos run records.
