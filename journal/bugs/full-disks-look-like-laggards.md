# Full disks look like holders that lag

**Symptom.** Another program filled five of ten disks while seven devices edited one file. Saves hung until there was room again, 31 s later. The few that failed said that too few holders had confirmed.
Release 0.5.0 said that the disks were full, mostly within 3 s. Nothing was lost.

**Cause.** The first refused version stayed on the other five disks, and every later one was built on it. The full servers could not fetch that base, so they kept each write waiting for 5 s, and then said only that they lacked it.
That is no lasting refusal, and each loss to a rival renews a save's patience.

**Tried, and not kept** (`../patches/full-disks-say-so.patch`). A repair that fails for lack of room wakes the writes that wait for it, and they are refused as `disk-full`.
Going by free space would refuse overwrites that a nearly full disk still takes. Going by the job's last failure would refuse a write after room had been made.

With the patch the first test below passes. But in `test_room_on_disks.py`, `test_a_name_can_be_removed_after_edits_of_many_files_on_four_filled_disks` was reported as failed, and two other tests had not ended after 30 s. Neither was traced.

**Open.** Nor is that the whole cause. In one run of nearly that patch on real processes every failure named the full disks, but only 45 edits failed, and the rest still waited for up to 36 s.
Each batch takes two turns to find out, a turn took 0.6 s for the next try at repair, and some took 2.8 s more to build the version, which was not traced. The edits that are queued behind a refused batch are not told.
Ending them as an outage does, in `Batcher._fail`, has not been tried.

**Tests.** Two expected failures in `tests/simulation/test_full_disks.py`: `test_rivals_are_told_of_full_disks_that_have_no_room_for_the_unsaved_base`, and one for the queued edits.
