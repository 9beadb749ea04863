# A small store's catalog used up the ballast, and nothing could be deleted

**Found** by the fixer of [refused files](refused-files-took-the-ballast.md), as a lead. On real servers, another program filled four disks and a new file was tried every 6 s.
After 24 tries the ballast was gone, and `rm --final` was refused until the other program gave room back.

| Cause | Fix |
|---|---|
| A new row with a checkpoint of its own takes a whole block, and only replaced rows made a sweep due | New rows count too |
| A sweep moves eight blocks at once and leaves gaps. A store of few files kept room for neither | Sweeps begin, and rows stop growing, while that room is left |
| Frames took twice their estimate | Their real size counts |
| Blocks that a sweep had taken from the ballast's last part passed for spare, which admitted more rows | They do not |
| New rows, deletions and the claims before those all stopped at one limit | New rows stop first, and a short row with records always takes a claim |

A store of 1 to 40 files, on a filled simulated disk, took rows in 360 ways until it refused. Then each file was claimed and deleted.

| | The store waited for room for good | A claim was refused |
|---|---|---|
| Before | 140 | 19 |
| After | 1 | 18, all with over 20 unconfirmed versions in one row |

On real servers, two runs of two now kept 24 kB of the ballast after 48 tries, and `rm --final` freed the file.

**Failed attempts.** Holding a sweep's room ready broke two tests' limits on a small store's size. Smaller sweeps cured nothing.
Without the last two fixes every simulated store passed, and real servers still ran out: their meta values are longer.

**Cost.** On a filled disk, a nearly empty store takes a few rows fewer.

**Tests:** `test_so_they_do_if_each_has_a_checkpoint_of_its_own` in `tests/store/test_shared_disks.py`. The one after it is the expected failure for what is left.

**Also left,** found by an independent tester of the fix, and there before it too. After 37 failed new files, a filled server that is restarted stays `catching up`. In one run with four of them, three deletions of three were unavailable.
The simulator shows it, and not without the failed files. The cause was not examined, and no fix was tried. The expected failure is the last test in `tests/simulation/test_room_on_disks.py`.
