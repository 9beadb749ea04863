# Where a save's time goes, on 1,000 servers

## The question for several machines

Earlier runs at full size gave a save's median and p99, but not what it waited for. One machine cannot say: 1,000 servers at the peak need over 100 cores, and their devices 40.
**At the peak, at twice the peak and in a storm, how far is a save from two bare round trips, and what do the slowest wait for?**
The servers took up to 211 cores in those runs, before the network's share. So this needs the same 36 machines for servers and 16 for devices.

## The run

At `4420e123`, which has no speed work beyond 0.7.0's. 1,000 servers ran on 36 virtual machines of eight cores, and 2,000 devices in 112 processes on 16 more, with 50,000 files and
[the usual load](../docs/scale.md#the-load). 36% of the servers were 28 ms away, 33% 50, 25% 100 and 6% 250, and lost 0.4, 0.8, 1.4 and 2% of what they sent. The disks were not hard disks, and each server had 500 shares.
The commands were `double --pace 0.7` and then `peak --load 0.33 --pace 0.6`, with [`TENFOLD_TRACE`](../docs/scale.md#where-the-time-goes) set. Each ran once. The machines were held for 13 minutes.

**The hosts were starved.** They withheld a fifth of the servers' processor time, and 49 to 60% on six machines. The [last run](a-thousand-servers.md) lost 2 to 20%, and its saves took 218 / 743 ms at the peak.
So this run shows how the grid behaves with weak servers among strong ones. It cannot show whether the code has become slower. The third of the peak was added to see a grid that is not saturated.
The storm was left out, since its figures would have said more about the hosts. The checker found no wrong answer, and all 50,000 files were read whole after each part.

## The table

Times are in ms. Three numbers are the median, p90 and p99, and a dash lies among the failures.

| | A third of the peak | The peak: 3,000 saves/s | Twice the peak |
|---|---|---|---|
| **A save** | **299 / 634 / 1,319** | **673 / 5,383 / 65,258** | **2,297 / 19,117 / –** |
| Saves that failed | 0 of 35,845 | 0.8% of 126,338 | 4.5% of 125,773 |
| **The limit:** two round trips to the seventh nearest holder | 168 / 218 / 510 | 209 / 357 / 520 | 209 / 364 / 520 |
| A save over the limit, at the median; at p99 | 1.8; 2.6 | 3.2; 125 | 11; – |
| **Phases** | | | |
| Until the version leaves | 68 / 213 / 510 | 159 / 2,913 / 26,244 | 1,020 / 13,385 / 30,749 |
| The write: half of the holders have answered | 60 / 120 / 271 | 111 / 255 / 871 | 144 / 343 / 1,104 |
| Seven have, which ends the round | 107 / 197 / 394 | 149 / 410 / 1,195 | 240 / 610 / 1,776 |
| Nine have | 159 / 357 / 924 | 330 / 1,061 / 2,972 | 510 / 1,673 / 5,383 |
| The last has | 265 / 660 / 1,400 | 673 / 2,165 / 8,831 | 1,040 / 3,921 / 15,375 |
| The notice: half | 61 / 123 / 311 | 113 / 260 / 820 | 159 / 357 / 1,243 |
| Seven | 109 / 236 / 510 | 165 / 500 / 1,486 | 282 / 773 / 2,639 |
| Nine | 182 / 490 / 1,294 | 427 / 1,707 / 5,943 | 728 / 2,800 / 13,385 |
| The last | 287 / 924 / 1,885 | 1,020 / 4,504 / 28,975 | 1,516 / 7,999 / 21,529 |
| After the seventh notice: the council's poll | 1 / 79 / 175 | 15 / 255 / 1,346 | 54 / 402 / 1,268 |
| **The mean wait of saves under 700 ms; of the others** | 92%; 8% of saves | 53%; 47% | 16%; 84% |
| On the line, at the limit | 159; 274 | 185; 226 | 186; 220 |
| A claim first, which is a third round | 47; 167 | 38; 343 | 22; 622 |
| Fetching the chunk, sealing, and waiting to be let in | 24; 41 | 39; 444 | 53; 1,010 |
| Behind an earlier save of the file | 7; 75 | 9; 1,975 | 10; 2,483 |
| After a lost race | 1; 20 | 1; 297 | 1; 230 |
| Both rounds: servers and queues | 37; 230 | 73; 643 | 106; 569 |
| Both rounds: a request was repeated | 8; 110 | 27; 312 | 50; 244 |
| The poll | 20; 46 | 30; 195 | 37; 177 |
| The device's process was late | 6; 16 | 14; 194 | 32; 204 |
| **A write in a server** | | | |
| Queued for the processor | 0.2 / 5 / 89 | 1 / 31 / 410 | 2 / 78 / 622 |
| Checking it | 0.8 / 1.7 / 23 | 0.8 / 2.9 / 37 | 0.8 / 4.4 / 35 |
| Waiting for the sync | 1.7 / 60 / 531 | 9 / 357 / 1,641 | 25 / 531 / 2,692 |
| A notice, waiting for its two syncs | 3.7 / 101 / 837 | 16 / 673 / 4,080 | 40 / 888 / 4,504 |
| **The servers' 288 cores** | | | |
| Computing; in the kernel; withheld; idle | 62; 34; 52; 140 | 110; 49; 57; 69 | 158; 54; 41; 34 |
| Of those, the servers' own processes | 80 | 142 | 188 |
| The devices' processes | 30 | 62 | 81 |

**How it was counted.** The limit takes, for each round of each save, the quickest round trip that the device has seen to each holder, and the seventh of those. It leaves out two syncs, of about 1.7 ms each here, and sending,
which takes no measurable time on these uncapped lines. A link that has only ever met a busy server overstates it, which is why it grows with the load. Devices timed every save, and servers one request in ten.
The rows of phases count only saves that were confirmed, and holders that answered. The wait for a sync includes the wait for a processor to finish it. The network's tunnel and the tracing use some of the cores.

## Why the last were last

- **Slower machines.** At a third of the peak, the three most starved machines answered 89 to 91% of writes over 40 ms late, and the median machine 5%. The seventh answer usually avoids them,
  so the long tail from the ninth holder to the last, about 100 ms, costs a save nothing. But a slow holder makes the seventh answer come from a farther one.
- **Far holders.** At that load a third of the saves over 700 ms had no part larger than the limit itself, which for slow saves averaged 274 ms. Only placement could change that part.
- **A third round.** Nearly two saves in five began with a claim, and it led for a fifth of the slow ones. A device here opens each file once and seldom saves it twice in the run, which is probably why this is more than the field's 12%.
- **Waiting for others.** From the peak on, most of a slow save's time passes before its version leaves: behind earlier saves of its file, or fetching and waiting to be let in.
  At p99 the rounds themselves grow threefold, while a save grows fiftyfold. A quarter of the cores were idle meanwhile. Nine in ten failures said "overloaded".
  The likely cause is that files with four holders on weak machines queue without bound. The trace does not name each save's holders, so that is inferred.

## What to do, in order

1. **The grid mostly waits, so coordination comes first.** A few weak servers must cost their files a bounded delay. Today they take the p99 from under three times the limit to over a hundred times, with processors to spare elsewhere.
2. **A notice waits about twice as long for disks as a write does,** since it syncs the log and then the key folder. One sync for each round would remove that.
3. **In the calm, further rounds** are most of an ordinary save's excess over the limit: the claim 47 ms, the fetch 24 and the poll 20, of 149.
4. **Work that does not grow with the load is large.** A third of the peak took 80 cores and the peak 142, so about 50 do not depend on it. Part of that may have been repair, of what the overload had left.

## The field

An earlier trace of 0.7.0 has the same questions for 15 servers on modelled home lines and hard disks, over 12,000 saves. A save took 214 / 412 ms, and bare servers that make the same rounds 167 to 195 / 315 to 339.
A disk was 73% busy: 43 points flushing, 19 reading and 10 writing. A write took 1 ms to check and 20 to be answered, of which its own sync was 9. Of the slowest 1%, 27% had raced with their device's second process,
13% with another household, 20% were behind a large save and 17% needed a claim. With key folders on the data's disk, a save took 260 / 508 ms.

## The field with 0.8.0

`c74af766` and 0.7.0 ran in turn, each alone on a quiet 32-core machine, with 0.7.0 first in each pair. Both ran under the newer benchmark, which models the key folders' disks:
`python -m bench.field.pool --servers 30 --away 1 --mix aged --seconds 30 --seeds SEED --install VENV`. The seeds were new. No operation failed and no answer was wrong.
No run was starved: at most 0.43% of packets were late, and the benchmark's limit is 1%. Cells are median / p99, and "withheld" is the processor time that the host kept back during a run of about 130 s.

| Seed | Release | Floor, ms | A save, ms | In floors | Over 350 ms | A new device's first save, ms | Its first read, ms | A read, ms | Withheld, s |
|---|---|---|---|---|---|---|---|---|---|
| 8101 | 0.7.0 | 79 / 128 | 224 / 413 | 2.83 / 3.24 | 5.6% | 358 / 540 | 156 / 224 | 104 / 175 | 12 |
| | 0.8.0 | 74 / 127 | 202 / 366 | 2.74 / 2.89 | 1.8% | 323 / 476 | 107 / 134 | 96 / 159 | 4 |
| 8102 | 0.7.0 | 69 / 130 | 209 / 427 | 3.04 / 3.29 | 4.9% | 330 / 444 | 158 / 226 | 94 / 167 | 3 |
| | 0.8.0 | 69 / 131 | 193 / 405 | 2.79 / 3.10 | 2.7% | 311 / 448 | 95 / 133 | 93 / 159 | 1 |
| 8103 | 0.7.0 | 75 / 141 | 216 / 487 | 2.87 / 3.45 | 8.0% | 333 / 441 | 147 / 204 | 100 / 207 | 7 |
| | 0.8.0 | 86 / 141 | 195 / 453 | 2.26 / 3.22 | 3.9% | 331 / 491 | 106 / 141 | 97 / 188 | 2 |
| 8104 | 0.7.0 | 73 / 112 | 210 / 401 | 2.88 / 3.58 | 4.0% | 340 / 408 | 162 / 226 | 94 / 170 | 14 |
| | 0.8.0 | 72 / 112 | 190 / 359 | 2.63 / 3.21 | 1.5% | 286 / 405 | 89 / 119 | 92 / 165 | 12 |
| **Pooled** | 0.7.0 | 73 / 133 | 217 / 430 | 2.97 / 3.24 | 5.6% | 344 / 540 | 156 / 226 | 97 / 183 | |
| | 0.8.0 | 73 / 133 | 196 / 399 | 2.69 / 2.99 | 2.4% | 313 / 491 | 101 / 141 | 94 / 169 | |

Saves and reads were faster on every seed. Four things qualify that.

- The pooled p99 of 2.99 floors is lower than that of three of the four runs. The target is 3.0, so it is not safely met.
- Seed 8103's median of 2.26 floors owes much to its floor, which was 86 ms against 75 in the run before.
- A new device's slowest first save was slower than 0.7.0's on two seeds. Each run had only 16 to 23 of them.
- The host withheld more from 0.7.0 in every pair, though at most 0.4% of the 32 cores' time.

At twice the load, the hard disks were 66 to 71% busy, against 78 to 80%. The whole machine used 1.00 to 1.05 times as much processor time as with 0.7.0.

### What the slowest 1% waited for

Each save counts once, under the first cause in the table that applies to it. Each release has 149 such saves.

| Cause, in % of those saves | 0.7.0, pooled | Seeds 8101 to 8104 | 0.8.0, pooled | Seeds 8101 to 8104 |
|---|---|---|---|---|
| It met a rival | 26 | 28, 17, 22, 46 | 12 | 8, 23, 11, 28 |
| It queued on its device | 11 | 8, 9, 19, 10 | 11 | 8, 9, 22, 3 |
| It had to claim, which is a third round | 48 | 60, 57, 41, 28 | 58 | 75, 57, 46, 59 |
| It took over 20 ms to fetch and build its version | 3 | 2, 6, 0, 0 | 6 | 5, 0, 5, 0 |
| None of these: its two rounds were slow | 13 | 2, 11, 19, 15 | 12 | 5, 11, 16, 10 |

| Mean ms in each step | The middle tenth: 0.7.0 | 0.8.0 | The slowest 1%: 0.7.0 | 0.8.0 |
|---|---|---|---|---|
| Queued on the device | 3 | 2 | 76 | 62 |
| Fetching and building | 1 | 1 | 8 | 10 |
| The claim | 0 | 0 | 97 | 94 |
| The write | 101 | 95 | 190 | 157 |
| The notice | 112 | 97 | 141 | 141 |
| Yielding to a rival | 0 | 0 | 3 | 1 |

**What stands in the way.** A typical save is its two rounds and almost nothing else, and each takes 1.3 floors. A median of 2.5 floors needs each to be about 7 ms shorter.
Most of the gain at the median is in the notice, which now [waits for one sync](one-sync-a-round.md). In the tail, rivals' share has halved, and the claim leads. Granting claims without a sync would shorten that round, but the model did not bear it out.

## Three more seeds on a later build

`15083179` and 0.7.0 (`83fd7d9a`) ran the same job in the same way, with `--jobs 1` and new seeds. The benchmark of this job had not changed. No operation failed, no answer was wrong, and at most 0.26% of packets were late at twice the load.

| Seed | Release | Floor, ms | A save, ms | In floors | Over 350 ms | A new device's first save, ms | Its first read, ms | A read, ms | Withheld, s |
|---|---|---|---|---|---|---|---|---|---|
| 9301 | 0.7.0 | 81 / 125 | 230 / 422 | 2.83 / 3.38 | 7.2% | 365 / 439 | 189 / 225 | 107 / 178 | 40 |
| | 0.8.0 | 79 / 125 | 215 / 401 | 2.70 / 3.20 | 5.0% | 341 / 416 | 108 / 137 | 99 / 167 | 33 |
| 9302 | 0.7.0 | 72 / 129 | 246 / 492 | 3.41 / 3.82 | 9.7% | 337 / 591 | 149 / 277 | 103 / 212 | 2 |
| | 0.8.0 | 88 / 129 | 234 / 447 | 2.66 / 3.45 | 8.2% | 321 / 661 | 113 / 144 | 102 / 209 | 6 |
| 9303 | 0.7.0 | 70 / 129 | 236 / 441 | 3.37 / 3.41 | 8.0% | 380 / 438 | 184 / 255 | 102 / 189 | 28 |
| | 0.8.0 | 67 / 127 | 207 / 380 | 3.10 / 2.99 | 3.4% | 348 / 412 | 103 / 145 | 100 / 168 | 21 |
| **Pooled** | 0.7.0 | 75 / 128 | 236 / 453 | 3.16 / 3.55 | 8.3% | 360 / 591 | 164 / 277 | 103 / 192 | |
| | 0.8.0 | 74 / 128 | 214 / 412 | 2.88 / 3.22 | 5.5% | 342 / 661 | 108 / 145 | 101 / 182 | |

Saves were again faster than 0.7.0's on every seed, but slower than the 196 / 399 ms above. So were 0.7.0's: 0.8.0 takes 0.91 / 0.91 of its time, against 0.90 / 0.93 before.
That points to the seeds or the host, and not to the code. The two builds of 0.8.0 were not run on one seed, so a small loss is not ruled out.

- Four targets that the earlier runs met when pooled are missed here: a save's p99, the share over 350 ms, a new device's first save and a read's p99.
- The new devices' p99 is one save of 661 ms among 55. [The simulator shows no loss](#a-new-devices-first-save-in-the-simulator).
- Seed 9302's median of 2.66 floors owes much to its floor, which was 88 ms against 72 in the run before.
- The whole machine used 1.01, 1.07 and 1.07 times as much processor time as with 0.7.0.

Of 0.8.0's slowest 1%, by seed, 53, 64 and 47% had to claim, 17, 17 and 14% met a rival, and 8, 6 and 17% queued. With 0.7.0, 39, 19 and 39% met a rival.

## A new device's first save in the simulator

Its p99 in the field was 3.68 floors at `318b2008` and 5.17 later, on other seeds. To tell a loss from chance, both builds ran the same 300 first saves in the simulator:
`day` of `bench/rounds.py` with packets, 30 servers of which one hung, 0.5% loss, and seeds 1 to 5. Each save was of up to 8 kB, by a new device, to a file of 128 KiB of its own.

| Build | Median, ms | p90 | p99 | Slowest | Saves with three rounds |
|---|---|---|---|---|---|
| `318b2008` | 301 | 368 | 471 | 703 | All |
| 0.8.0, shortly after `0a2c6e53` | 299 | 342 | 496 | 609 | All |

Both sent the same messages, but for 2% more polls in the later build. The waits fall into two groups, near 195 and 320 ms, and in those that were traced all three rounds were about equally long. That fits a seventh holder that is near in one group and 100 ms away in the other.
The earlier build also had two saves of 650 ms or more, so one in 55 is no sign of a loss. The simulator has no processor time and no shingled disks, and says nothing of those.
