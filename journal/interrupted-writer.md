# One busy writer, interrupted three times a second

One device makes 156 scattered edits a second in 8 MiB, on a fast line, while new devices each make one. Its p99 was 2.0 s. An interruption has to cost about 0.2 s: a write in vain, the rival's turn, a fetch and two rounds.
A trace of each batch's steps showed where the rest went.

In the simulator at 40 ms, the p99 of four seeds, in seconds. Each row adds to the one before, so these are not the gains of each alone:

| Change | 8 s | 20 s |
|---|---|---|
| None | 0.84, 0.79, 1.17, 0.97 | 1.08, 0.91, 1.06, 0.96 |
| Overtaken batches fetch together from the claim's base, and large edits fetch their ends while they wait | 0.75, 0.84, 0.63, 1.28 | |
| Queued edits join a batch that waits for its turn | 1.36, 0.84, 1.01, 0.86 | |
| The turn is held while the overtaken versions follow again | 0.77, 0.58, 0.60, 0.95 | 0.61, 0.53, 0.59, 0.83 |
| A fifth version then takes the whole queue | | 0.55, 0.49, 0.62, 0.61 |
| The same without the joining | | 0.61, 0.58, 0.59, 0.63; the median rises from 0.21 to 0.26 |

**Real processes then took 3.2 and 5.7 s**, on a loaded machine. The simulator's processors are free, and here fetching was not. A backlog pushed its own chunks out of the cache of 256. A rival's one edit
hid up to all the rest, since a chunk is found only by its path from the new root. So each turn began with hundreds of fetches, and outlasted itself. A busy writer's cache now holds four times as much, and one request for the leaves finds the chunks again.
That gave 0.71 and 1.26 s there, and no gain in the simulator (0.61, 0.59, 0.67, 0.52).

Against 0.5.0, alternately, on a machine with a load of 43 to 56 on 32 cores (`python -m bench.field ledger scattered --easy --households 2 --devices 2 --seconds 12 --uplink 1000`). **The target of 0.5 s is missed.**

| Seed | 0.5.0: median / p99, s | Late packets | Now | Late packets |
|---|---|---|---|---|
| 1 | 0.43 / 1.15 | 1.5% | 0.26 / 1.11 | 0.1% |
| 2 | 0.49 / 1.72 | 6% | 1.17 / 2.65 | 12% |
| 3 | 0.81 / 1.92 | 4% | 0.27 / 0.79 | 2% |

**The cost.** New devices wait about 30 ms longer at the median, in the simulator. A file with waiting edits takes up to 3 MiB more memory.

At first a writer 400 ms from its holders held its turn too. A near device's single write then took a median 1.05 and 0.87 s, at two paces. Now only one within 150 ms holds it, which gave 0.44 s at both.
The busier far writer's last edits then took 1.4 s in place of 0.9 (simulator, one seed). The distance is that of the quickest round trips. So a device whose route grows after it has connected still holds
its turn, and there the near one waits 1.09 and 0.94 s, where 0.5.0 took 0.13.

**What gained nothing.** A fifth version that stopped at the first edit still fetching. Turns of at least 0.4 s.

**What is left.** The pacer starts at 2.5 MB/s, half of what this load needs, and takes about a second to rise. Three or four new devices often come together, and each takes a turn. The writer's claim is often refused once, because a new device's number leads by 100 ms.

## On lossy lines

`test_a_file_keeps_up_with_156_saves_a_second` still fails, with longest waits of 18, 26, 92 and 124 s. I guessed that random loss halved the pace, but switching that rule off changed nothing.
The test lengthens its routes after the sessions have begun. The pacers take that for a queue, and sink to 30 kB/s. With the same lines from the start, the waits were 4.1, 4.1, 4.7 and 7.6 s, against its limit of 3.
