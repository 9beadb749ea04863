# Old files stayed unavailable if the grid had grown while their disks were missing

**Found by** an independent tester of the operator's tools.

**How it showed.** Seven disks of ten failed to mount, a new file began an era, five servers were admitted, and the disks were put back. Some old files stayed unavailable, and `status` went on asking for the disks.

**Cause.** Slots had moved to the newcomers, which know only the new era. A group with four of them never had seven holders that reach back. The former holders did, and nobody asked them.

**Fix.** If former holders would make seven, they are invited back to their slots (`eras.recalled`). An endorser agrees if its own poll shows the same. The newcomers get the slots again once seven reach back.
What a returning holder knows is still decided by `Reach`, and no message changes.

**Tried or weighed in vain.** Inviting them was not enough, since endorsers refuse to unseat a preferred holder that answers. Holding planned moves back while disks are missing would stop `leave`, and
would keep returning holders from their slots. The first test passed without the fix: a new device may hear only holders that reach back, which is enough for a read.

**Cost.** Up to seven slots of such a group move twice more. Three liars on its council can get slots while four to six honest holders reach back.

**What is left.** Endorsers of 0.4.0 refuse. A former holder that has left, or that growth has pushed off the council of 21, is not asked back. With four of those, the files need `revive`, which `tests/simulation/test_server_limits.py` shows as an expected failure.

**Test.** `tests/simulation/test_long_substitutions.py`: `test_old_files_return_with_the_disks_although_newcomers_have_taken_their_slots`.

**Two attempts at holders that have left (K8).** First they were invited back although they were leaving. Then a disk that returned also cleared its own note of leaving. Both times the old files stayed bygone, and both were undone.
The likely reason is that the roster has retired those servers. Counting them again would trust keys that the keeper has given up, which was not tried.
