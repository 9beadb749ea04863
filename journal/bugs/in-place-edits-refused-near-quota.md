# Overwrites that were not awaited were refused near a full quota

Found by an independent tester of the core.

**How it showed.** Up to 30% of the calls on a file of 64 KiB.

**Cause.** Servers allowed a file's versions three times its size, and a device keeps four in flight above the saved one.

**Fix.** The allowance has room for four of the batches that can follow each other.

**Tried or weighed in vain.** Adding two batches to the old allowance let a small file pile up one version too many. Adding one
passed the simulated test, and still refused 3% on real processes.

**Cost.** Up to 2 MiB more of a greedy member's data for each file of about 1 MiB.

**Test.** `tests/simulation/test_exact_quotas.py`: `test_overwrites_that_follow_each_other_pass_a_full_quota`.
