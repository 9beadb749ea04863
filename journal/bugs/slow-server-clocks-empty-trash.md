# Four servers with an old date made a removal final

**Found by** the trial `lines/slow-server-clocks-empty-trash`. After a power cut four servers were 90 days behind, and three were off. A file that was removed then was deleted as soon as their clocks were set.

**Cause.** Deleting needed both the device's clock and the servers'. But the 30 days began at the servers' date alone, the middle one of seven, which had been meant to correct a slow device.

**Fix.** They begin at the later of the two dates. The remover's own is in its row, so it holds even if another device files that. To cut the days short, the device and four servers must now be wrong at once, in the same direction.

The label had a second fault of the same kind. It orders removals, so the latest one passed for the oldest, and a restore gave the draft in place of the final text. A device now keeps its own date if two of the seven agree with it.
One is not enough, since it may run on the same machine.

**Not chosen.** The latest of all seven dates would let one liar keep every removed file's caps alive for ever.

**Cost.** What a device with a fast clock removes stays that much longer, unless it gives way or is emptied.

**Tests.** `TestServersWithOldDates` in `tests/members/test_keeping_every_name.py`.
