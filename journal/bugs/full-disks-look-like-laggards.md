# Full disks looked like holders that lag

**Symptom.** Another program filled five of ten disks while seven devices edited one file. Saves hung until there was room again, 31 s later. The few that failed said that too few holders had confirmed.
Release 0.5.0 said that the disks were full, mostly within 3 s. Nothing was lost.

**Cause.** The first refused version stayed on the other five disks, and every later one was built on it. The full servers could not fetch that base, so they kept each write waiting for 5 s, and then said only that they lacked it.
That is no lasting refusal, and each loss to a rival renews a save's patience.

**Cure.** A repair that has no room for a version wakes the writes that wait for it, and they are refused as `disk-full`.
Going by free space would refuse overwrites that a nearly full disk still takes. Going by the job's last failure would refuse a write after room had been made.

That alone left edits waiting for up to 36 s, because repair rested 0.6 s before each try, and each batch takes two turns to find out. Now the next write causes a try at once. That cannot spin, since each try ends its writes' wait.
Ending the queued edits together with a refused batch was not needed, and would refuse some that fit.

**Figures.** Real processes on a busy machine, with five small disks that were kept full for 40 s, and seven devices that each overwrote 30 kB twice a second. The three versions ran side by side, three times.

| | 0.5.0 | Before | After |
|---|---|---|---|
| The longest call, s | 6.2, 6.3, 8.3 | 12.9, 21.1, 29.3 | 10.9, 5.2, 9.3 |
| Every failure names the full disks | yes | no | yes |

After the first seconds a refusal takes 0.1 s. What slows the first ones, in 0.5.0 too, was not traced.
An earlier pair of runs gave 17 s for 0.5.0 and 19 s for the cure, before [the search for twins](holders-that-lag.md) was made cheaper.

**Tests.** Two in `tests/simulation/test_full_disks.py`, which were expected failures.
`test_a_name_can_be_removed_after_edits_of_many_files_on_four_filled_disks` was one too, and now passes, most likely because refused saves no longer use up room with their retries. That is the "failure" for which the cure was first dropped.
Its bug remains with more edits, so the next test is expected to fail.

**That test passed only by its schedule,** and failed in 5 of 30 seeds. Other files' edits had taken the ballast down to its limit, and the directory's fitted only if their rows had just been written.
We had held that servers cannot tell a directory's edit apart, but since history its header says so. Those edits now have another eighth of the ballast, and other files' unwritten rows do not count against them. None of 60 seeds fails.
After more rounds the refused edits' claims fill the catalog, in 12 of 16 seeds. Letting directories' rows pass that limit could leave none of the room that deletions need, so it was not tried.
