# Why a flood was served less than with 0.7.0

**The problem.** At three and ten times their capacity, ten servers on one core served 69 to 82% and 65 to 103% of it, [less than 0.7.0](surges-and-floods.md#beside-070). The target is 90%.
All runs below are of `python -m bench.overload --times 3 10 --files 10 --seconds 20`, with four cores each, side by side on a 32-core machine. Capacity is measured over 7 s and varies by 10%, so single percentages say little.

## Wrong guesses

We blamed the new rules for overload, and turned them off one at a time. Two rounds; cells are operations served a second.

| Build | Capacity | Three times | Ten times |
|---|---|---|---|
| 0.7.0 | 89, 90 | 58, 69 | 82, 94 |
| Ours | 77, 94 | 64, 66 | 61, 77 |
| The arc narrows from 2 s, not 0.6 | 86, 95 | 62, 72 | 63, 82 |
| A device's queue stays 5 s long. It drained in 10 to 13 s | 78, 80 | 64, 76 | 68, 80 |
| A least window of one | 89, 92 | 65, 77 | 69, 81 |
| No queue on the server | 95, 100 | 57, 75 | 59, 61 |
| Reads wait with new saves | 84, 88 | 64, 73 | 73, 82 |
| Longer slices | 83, 83 | 65, 73 | 62, 83 |

None closed the gap. Servers were 91 to 99% busy, so it was not idleness either.

## The cause

A profile for each second (`TENFOLD_PROFILE`) showed what the sums had hidden. Twice in a minute, history took 40 to 80% of the core for a second or two, and served operations fell from 99 a second to 24.
Holders were comparing their earlier versions. For each question and each answer, up to 19 a round, `Holds.digests` rebuilt the digest of every file that waits to be settled, here up to 600. A server may have 8,192.
The stall pushed the wait past 1.2 s, where claims that have already gone to all ten are refused: 297 in one second. Their saves then began again. 0.7.0 refused no claim in any run.

Each file's digest is now remembered, with a mark that the store changes whenever the file or its pins do. We did not let the whole answer be a little stale, since a new holder decides from it that it has caught up.
In 174,000 comparisons in the simulator's tests of history, of which 45,000 had something held, the result equalled a fresh computation.

| Three rounds; served a second | Three times | Ten times |
|---|---|---|
| 0.7.0 | 69, 88, 92 | 94, 88, 100 |
| Without the change | 68, 82, 85 | 81, 75, 68 |
| With it. Chosen | 80, 75, 85, 75, 95, 92 | 88, 84, 80, 88, 97, 93 |
| And the arc halves every 0.3 s, not 0.15 | 77, 80, 82, 87, 91, 94 | 80, 97, 84, 81, 99, 100 |
| And requests sent to all ten have an arc 1,024 times as wide, not 16 | 70, 82, 82, 82, 85, 91 | 91, 89, 94, 81, 89, 98 |

By itself the change gains about 7% at three times, which is within the noise, and 18% at ten times. The other two gain nothing measurable, and were not kept.

## Beside 0.7.0

| | Now | 0.7.0 |
|---|---|---|
| Capacity | 103, 123, 123, 115; 106, 114, 76 | 105, 109, 119, 125; 120, 99, 84 |
| Three times: served, % | 78, 80, 83, 77; 97, 80, 109 | 83, 90, 87, 80; 85, 101, 85 |
| Drained after, s | 3.5, 2.7, 2.9, 3.1; 3.5, 3.1, 5.2 | 6.3, 7.9, 8.5, 5.3; 12.0, 9.5, 11.8 |
| Ten times: served, % | 90, 81, 100, 100; 104, 83, 122 | 91, 90, 84, 90; 84, 112, 122 |
| Drained after, s | 3.6, 3.0, 3.0, 3.6; 3.4, 3.1, 3.2 | 11.9, 7.5, 12.2, 5.6; 10.6, 6.8, 11.7 |
| With `--saturating 60`: capacity | 92, 106, 108, 136 | 92, 117, 112, 110 |
| Three times: served, % | 85, 83, 102, 74 | 92, 88, 89, 101 |
| Drained after, s | 3.8, 3.7, 6.3, 2.2 | 6.7, 8.2, 12.5, 6.4 |
| Ten times: served, % | 96, 83, 89, 86 | 92, 84, 88, 91 |

The runs after a semicolon are of `3b427d8f`, which also keeps eight calls under way behind late servers. **Three times is still short of the target, and about 4% behind 0.7.0.**
The runs that serve more mostly drain later, so a long queue on the device may let calls on one file share work. Twice as many claims are withdrawn as with 0.7.0, for a reason that was not found.
We had guessed that the benchmark overstates capacity by measuring it with 20 devices. With all 60 it is about 5% lower, which is within the noise.

## Other rows of that target

[Performance](../docs/performance.md#overload) has the commands. The releases took turns, with other benchmarks on the remaining cores. In the first two rounds the host was starved: its processors waited 910 s in 700.

| | Now | 0.7.0 |
|---|---|---|
| 400 writes a second: median, ms | 254, 159, 157 | 235, 469, 150 |
| p99 | 807, 400, 405 | 1,445, 1,358, 1,063 |
| Packets that the field itself delivered late, % | 8.6, 0.6, 0.4 | 9.3, 11.0, 0.4 |
| Half a core: median, ms | 984, 546, 536 | 1,051, 684, 653 |
| p99 | 4,943, 2,536, 1,532 | 3,184, 2,116, 1,950 |
| 120 devices: the last, s | 3.6, 4.5, 4.2 | Each stopped at 80 s, of which about 20 were set-up |
| One core: writes a second | 1,910, 2,129, 1,550 | 1,611, 1,393, 1,753 |
| Hard disks, side by side: confirmed, of 132 a second | 122, 132, 131 | 132, 132, 132 |
| Of the flood's 401 | 205, 244, 243 | 262, 278, 324 |
| Of 62 in the next 6 s | 37, 51, 44 | 43, 52, 47 |
| Of 69 in the 6 s after that | 68, 69, 53 | 67, 69, 68 |
| Their median, s | 5.5, 3.9, 4.8 | 4.9, 3.8, 1.5 |

Nothing failed in the first seven rows. Only the third round compares the releases' p99 fairly. An earlier, single run before the change, on a busy host, had a p99 of 1,287 ms, 3,409 with half a core, 5.8 s for 120 devices, and 1,624 writes.
**On hard disks less of a flood is confirmed than with 0.7.0, and neither is normal 12 s later.** That was not traced.

A profile of the one core's writes is flat. The signature takes 12.5%, building the tree 3.2%, and nothing else over 2.5%; history's bookkeeping is 17% in all, spread over a dozen functions. There was no plain gain to take, and 3,000 a second needs a third less work.

## The cut on hard disks

`python -m bench.scale run cut --shares 222000 --server-cores 14 --hard-disks --scratch /dev/shm` ran once, for the first time since groups wait for their holders' return. No save of 6,300 failed, against 23, and no answer was wrong.

| Phase | Saves: median / p99, ms | Over 2 s |
|---|---|---|
| Calm | 75 / 138 | 7 |
| The cut | 10,980 / 22,847 | 546 |
| The first 10 s after it | 2,692 / 12,613 | 458 |
| The next 10 s | 107 / 2,856 | 24, against 377 in all from here on |
| The 40 s after that, by tens | 59 to 79 / 141 to 444 | None |

## A revocation on two cores

`python -m bench.scale run revocation --shares 20000 --load 0.015 --server-cores 2`, with groups made to cost as much as full ones, was to compare the builds before and after late servers put settling off and kept their votes in a renewal.
Side by side, neither ended within 600 s. With all seven cores for reading back, the earlier build ended after 499 s with no failed save and medians of 6 to 12 s, and the later one had not ended after 520 s.
Alone, with another roster and on the starved host above, the later one failed 4,961 saves and was down to three a second. No answer was wrong, but the count of shares found none for five files. These runs are not comparable, and do not show that the later build is better.
