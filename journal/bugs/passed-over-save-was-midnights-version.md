# A save that only four absent holders had taken was given as midnight's version

**Found** by an independent tester of the servers' core, by reading, and then shown in the simulator. The four were off at midnight, and the file went on from the version before. When they were back, midnight gave the save that had never taken effect.

**Cause.** It was the highest that four listed, and repair had brought it to all ten. The listing looked only at the next version's parent, which is seldom the one that is kept.

**Fix.** Where holders had two versions at a midnight, the higher one is in doubt if the next version names the lower as kept, or if four saw a child replace the lower and none the higher. The answer is then an error that names times which work. Doubting every such pair was simpler, but would refuse the midnight of a save that an outage had cut off and that all reads gave.

**Test:** `test_a_save_that_only_four_absent_holders_took_is_not_given_for_midnight` in `tests/versions/test_late_holders.py`.
