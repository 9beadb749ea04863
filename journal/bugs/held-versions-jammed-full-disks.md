# Rewrites jammed small disks with versions that were only held

**Found by** an independent tester of the store, on real servers with 40 MB and no fault. After minutes of rewrites, up to nine had no room at all, wrote 20 MB/s while idle, and refused new files for over ten minutes.
Release 0.6.0 did not: it erased a version that it had no room to move. So the fix for that loss bred this.

| Cause | Fix |
|---|---|
| Replaced copies filled the disk before any was settled. Then none could move to the shelf, and one gave way in each pass | As many give way as the shortfall surely needs, lowest first, and the next pass follows at once |
| For each stuck file the cleaner began again, although it had just failed | A move waits for it only if there has been a checkpoint since |
| Repair had guarded versions on the shelf give way while unguarded ones were still held. A test of the first fix showed this loss, which is older | What held versions can give counts first. An anchor goes last, since the shelf's versions lie on it |

The tester's script, with the disks in memory, on a busy machine:

| | Saves | 40 s after the last |
|---|---|---|
| Before | 1,880 in 86 s, and 3 of unknown outcome | All ten were full, 18 of 40 files lacked shares, and a new file failed |
| After, two runs | 2,025 in 73 s and 2,733 in 104 s, with no failure | 22 to 31 MB were in use, and a new file took 1 to 2 s |

In the second of those, the servers were idle two minutes after the load. In another burst, all 40 versions of two days before stayed.

**A first fix was not enough.** With only the first row, a run on a saturated disk still had all ten full after a minute.

**Cost.** After such a burst, a disk keeps fewer of the last minutes' versions, since it gives them up sooner.

**Tests:** the last two in `tests/versions/test_small_disks.py`. Neither depends on the rule for anchors.
