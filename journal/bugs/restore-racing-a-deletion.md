# A restore that a deletion overtook said that versions were missing

**Found by** the test of all calls at once, on one of 60 further runs, once it had deletions, restores and watchers.

**Cause.** The listing read the current version, and then asked for the earlier ones, which the deletion had erased. That looked like a loss. Nothing was applied.

**Fix.** A listing that finds none looks at the file again.

**Test:** `test_a_restore_that_a_deletion_overtakes_says_so` in `tests/simulation/test_racing_calls.py`.
