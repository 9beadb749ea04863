# Tests that were loosened before 0.6.0

A review of the journal found tests that had been loosened when they failed. A reviewer who had changed none of them judged each.

| Loosening | Judgement | Now |
|---|---|---|
| An undecided copy may stay 30 days, not an hour | The old test was wrong: freeing it after an hour without lists loses a version. But one absent holder is enough to keep it | That case is an expected failure in `versions/test_thin_versions.py` |
| A forged author may show as "(unverified)" | The old test was an expected failure about the proved authors, and the forged key is no longer among those. But the victim's name still shows, as on their honest versions | An expected failure in `keepers/test_simulated.py` |
| Tests of leaked space allow a page more | Right, since format 3 keeps an emptied directory's root page on purpose. Three bounds were 26 to 64 bytes above the measured use. A fourth counted a page twice, and was 4,160 above. The audit's bound is one file of one page; it was read and not run | The fourth, in `operations/test_space.py`, is a page lower |
| A save may be "unavailable" after six disks are emptied as it returns | The old test was wrong: a save needs seven holders, so one share may be left. But the new one could pass without recovering such a save | Another case has two of the six miss the save, and demands it back, in `simulation/test_repeated_losses.py` |
| An upload is not tried with eight of ten routes longer | It hid a fault. That upload gets 0.75 of the line with seed 0, where 0.77 is asked. Every other count from one to ten gets 0.79 or more | An expected failure in `net/test_recovery.py`. Seven, the next worst, must pass |
| The test of seldom awake servers retries, and ignores exit codes | Retrying is right, since a name lapses between two commands on a busy machine. Dropping the exit codes, part of the wording, "no server is down" and the verdict's metric was not | All four are checked again in `operations/test_status.py`, the metric on a made-up grid |

**The test that justified the 30 days showed nothing.** With the hour put back, `test_an_undecided_copy_outlasts_hours_without_lists_and_a_save_that_wants_room` still passed: no copy in its scene was undecided.
Three holders now miss two saves, and it asserts that their copies are undecided. It fails if they are freed after an hour, or for a save that wants room.
