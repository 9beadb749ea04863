# Open: a save that is confirmed through its successor is on few disks for some seconds

**Found by** the outside record check, seed 6511, with four processes of copied devices under harsh faults.

**How it shows.** One of 213 confirmed versions of a file was not in its history. Its device had been paused 24 ms into the save, as three servers were killed. Another device saved the file whole 0.7 s later, and three disks were emptied in the next 7 s.
The first device woke, found its edit among the newer version's editors, and confirmed it. The file's current content was right throughout.

**Cause.** That run's disks were cleared, so this is from the simulator. A writer builds on a version that four holders have. A whole save needs no base, so the other six never get that version, until history's repair brings it.
With it on four or five holders, losing three of them loses it. On six it is restored, and so it is if the disks go 15 s later, but not 5 s.

**Attempt.** A whole save named its base whenever fewer than seven had that, so that the others would fetch it first. It broke none of 94 tests, and cured nothing: the version was lost as before.
Most likely the six fetched the newer version from the four instead, as a holder that catches up does. A cure would hold the save back until seven have its base. That would stop whole saves while holders cannot fetch from each other.

**Test.** `test_a_save_that_is_confirmed_through_its_successor_outlasts_three_disks_in_history` in `tests/versions/test_limits.py`, an expected failure.
