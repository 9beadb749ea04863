# Refilled holders never learnt the midnights of a file that had signed a day far ahead

**Found** by an independent tester of the servers' core, by reading, and then shown in the simulator. After nine disks were replaced in turn, an erasure left nothing for the last midnight.

**Cause.** A repaired copy was asked about only if its day was later than the signed one.

**Fix.** Any other day than the signed one now has it asked about.

**Test:** `test_refilled_holders_learn_the_midnights_of_a_file_that_has_signed_a_day_far_ahead` in `tests/versions/test_late_holders.py`.
