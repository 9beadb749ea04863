# A file stayed unavailable for minutes after a long split had healed

**Found by** reading the code behind simulated schedule 52001777 at `b108630e`, and shown in the simulator.

**How it showed.** An unfinished save needed eight fences, and three holders were cut off for 450 s. Half a minute after they returned, the file still could not be read.

**Cause.** A holder that could not settle a version asked again after half the time that had passed, up to an hour. Nothing told it that the others were back.

**Fix.** The gaps grow only while readers can be given a version. Otherwise it asks every 10 s.

**Cost.** Ten requests from each holder every 10 s, for each file with an unfinished save that cannot be read.

**Not fixed by it.** That schedule itself is still a few seconds late at that commit. Two races of copies, four emptied disks and hung ones come before it, and the eighth fence is up just after the 40 s.
[The rest of its cause](twins-wait-for-hand-backs.md) was found later.

**Test.** `tests/simulation/test_fences.py`: `test_it_is_fenced_soon_after_a_long_split_has_healed`. A first form, with a split of 400 s, passed without the fix: it ended just before a holder's next turn.
