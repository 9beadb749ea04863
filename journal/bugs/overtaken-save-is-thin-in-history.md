# A save that was confirmed through its successor was on few disks for some seconds

**Found by** the outside record check, seed 6511, with four processes of copied devices under harsh faults.

**How it showed.** One of 213 confirmed versions of a file was not in its history. Its device had been paused 24 ms into the save, as three servers were killed. Another device saved the file whole 0.7 s later, and three disks were emptied in the next 7 s.
The first device woke, found its edit among the newer version's editors, and confirmed it. The file's current content was right throughout.

**Cause.** That run's disks were cleared, so this is from the simulator. A writer builds on a version that four holders have. A whole save needs no base, so the other six never got that version, until history's repair brought it.
With it on four or five holders, losing three of them lost it. On six it was restored, and so it was if the disks went 15 s later, but not 5 s.

**First attempt.** A whole save named its base whenever fewer than seven had that, so that the others would fetch it first. It broke none of 94 tests, and cured nothing: the six fetched the newer version from the four instead.

**Fix.** It takes both halves. A holder takes a version only above a copy of its parent, if the header says that history keeps that parent and that it is not yet saved. And repair fetches such ancestors before the newer version, where fewer than seven have them.
So the seven that confirm the second save have the first. At first repair fetched every such ancestor, and a save behind twelve failed edits on far holders then timed out. Now it fetches the parent and each whole save.

**Cost.** A save on a base with a notice is unchanged. One on an unconfirmed base waits for holders to fetch that, as an edit in place always has, and fails while they cannot ask each other.
If the base has rotted or does not fit, repair gives it up and the save goes on. The first save is then confirmed with fewer shares.

**Tests.** `tests/versions/test_overtaken_saves.py`, and `test_a_save_that_is_confirmed_through_its_successor_outlasts_three_disks_in_history` in `tests/versions/test_limits.py`.
