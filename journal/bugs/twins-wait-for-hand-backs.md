# Open: a file with twins can be unavailable 40 s after all its holders are back

**Found by** simulated schedule 52001777 at `b108630e`, which [an earlier fix](fence-late-after-long-split.md) had left unexplained.

**How it shows.** Copies of a device race and die, and most holders are replaced before they have judged the twins. All then return. In the script, the file is readable 50 s later. No answer is wrong.

**Cause.** A stand-in for an absent holder does not have its vote, so the twins wait until enough voters hold their slots again. Slots go back one at a time, and each move first waits for a copy
of the undecided file, so it takes about 7 s. A trace of that schedule shows the same: slots went back about 8 s apart, and the holders began to fence just after the fifth.
Its disks also hung for 10 s after the checker had begun to count, so it took 42 s from its last fault.

**Tried in vain.**

1. A planned move did not wait for its copy. The file was readable after 20 s. But that wait keeps a move from thinning other files, and its absence is the planted bug "move before copying".
2. A job that a move waits for did not judge the twins. The file was then still unavailable after 150 s.

About 190 scripts with that schedule's faults on 14 servers took at most 23 s. It needs more replaced holders, and longer round trips.

**Test.** `tests/simulation/test_open_limits.py`: `test_twins_are_decided_within_40_s_of_the_return_of_their_replaced_holders`, an expected failure.
