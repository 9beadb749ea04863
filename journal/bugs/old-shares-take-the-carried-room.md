# One failed `revive` took the room beside the keys, and no new file fitted

**Found by** an independent tester of the servers' fixes.

**How it showed.** Seven disks were missing. A `revive` of a 25 MB file did not fit beside the keys and failed. From then on even a file of five bytes was refused.

**Cause.** The claim of the failed save got the file logged, and every share of a logged file was carried. That included the old version, which repair had rebuilt and nothing had admitted.

**Fix.** Only versions of a logged era are carried. A substitute acknowledges no others, and the real disk has its own.

**Test.** `tests/simulation/test_carried_shares.py`: `test_a_refused_revival_leaves_the_room_to_new_files`.
