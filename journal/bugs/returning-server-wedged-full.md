# A returning server filled its disk with half-repaired copies

Found by an independent tester of disks.

**How it showed.** Sixteen files had been overwritten. It stayed at 98% with fourteen of them short, and took no more saves.

**Cause.** An outdated copy is freed only when the new one is whole, and all jobs began at once.

**Fix.** A job begins only if all that it lacks fits beside what the running ones need. One that does not fit at all stops when a
tenth of the disk is left (`server/repair/room.py`).

**Tried or weighed in vain.** Five tries did not make sixteen jobs wedge in the simulator, where they end one after another. So
the rule has a test of its own, and only the case on real processes shows the whole. Freeing the old copy in parts would break
pins, and could thin a saved chunk.

**Cost.** A changed share that is larger than a server's free room still stays incomplete there.

**Test.** `tests/simulation/test_room_on_disks.py`: the first two.
