# A fast line's rate fell to 55 kB/s when all its routes grew

**Found by** `test_a_file_keeps_up_with_156_saves_a_second`, when [a further sync](power-cut-hid-a-lost-save.md) shifted its schedule. A save took 4.0 s, where 3 are allowed. Of eight seeds, two failed with that sync and two without.

**Cause.** The test makes its file, and then moves the servers away. The sender takes the longer trips for a queue, and slows down until it sees that this does not help.
From a very high rate it fell so far that a packet's own length explained the delay, before any delivery had been measured. It then stayed there, and afterwards rose only slowly.

**Fix.** A line that has lately carried over 25 MB/s is taken to carry at least the first rate, both to judge a delay and to go on from once the delay is found to be another's. The longest save on twelve seeds is now 2.4 s.

**Test:** that one, unchanged.
