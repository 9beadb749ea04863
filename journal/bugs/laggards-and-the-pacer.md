# Open: two causes of a busy file's stall

Both were found in the simulator, with one run each. Neither is shown to be the one that struck on 1,000 servers, and 21 real servers did not stall in three runs.

- A lagging holder forgets writes after 5 s, so a longer fetch leaves it behind again. [Keeping them](../patches/laggard-keeps-writes.patch) ended one stall after 48 s instead of 72, and did not end another.
- One to three late holders cut a device to 30 kB/s, and recovery needs four. With [a second patch](../patches/pacer-ignores-few-late-peers.patch) on the first, 1,612 saves were made in 24 s instead of 43.

Neither is applied, since with both, two tests in `test_room_on_disks.py` fail for a reason that is not known.
