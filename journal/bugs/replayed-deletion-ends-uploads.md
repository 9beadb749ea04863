# A reader could end a writer's upload by replaying an unfinished deletion

**Found by** reading the code, and reproduced in the simulator.

**How it showed.** The holder dropped the upload's parts, and refused its commit as incomplete.

**Cause.** Every write of a deletion ended the file's uploads, even if the holder had it already. Anyone who can read a file can send its header again.

**Fix.** Only a deletion that is newly stored does so.

**Cost.** None.

**Test.** `test_a_replay_of_one_does_not_end_a_writers_upload` in `tests/simulation/test_unfinished_deletions.py`.
