# Thousands of equal symlinks stalled a restore

**Found** by an independent tester of the system's limits. With 12,000 symlinks to one target, a preview had not ended after 40 s of processor time, and SIGTERM did not stop it.

**Cause.** Each old entry went through all present items of the same identity, five times, without yielding.

**Fix.** A matched entry is skipped, a matched item leaves the table, and the passes for an entry's own place look only there. The loop yields every 1,024 steps.

**Test:** `test_matching_equal_symlinks_takes_a_few_steps_for_each` in `tests/versions/test_large_pasts.py`.
