# Following the bottleneck to 900 servers

Current figures, the load and the hardware are in [docs/scale.md](../docs/scale.md). This is how they came about.

## The generator

Two choices shaped it. All the devices that use a file live in one process, so a file's history has one clock and is
checked where it was recorded; machines then need only a plan and a start time. And the devices really have their own
connections, about a million in all by estimate, which took 20 to 30 s to open and was never the limit that I expected.

The checker was the first bottleneck, twice. It tries every order of edits that were in flight together, and after
a surge that is thousands: two overload runs never finished their check, and their busiest files went unchecked.
It now gets regions of 16 KiB with a limit on processor time, and a region that passes the limit is checked byte by byte. That was
323 regions in the last overload run, 309 in the one before, 35 after the partitions, and none without a surge or an outage.

## 1. Everyone checkpoints at once

120 servers on four machines, 400 saves a second: median 11 ms, p99 52 ms. Second by second the p99 was about 30 ms
except at 8, 12, 16 and 20 s, where it reached 125. Each server wrote a checkpoint 4 s after its first save, and all
had had their first save together. Seven of ten hides one slow server, not all of them. The store now spreads the
interval, works in slices, and syncs on the event loop while the disk is quick. With those, 900 servers gave 26 ms at
3,000 saves a second. They went in together, and the machines were less full, so I cannot say what each gave.

A lightly loaded server is dear for each message: a save and a read cost 19 ms of server processor time at the peak,
and a save 8 ms at capacity. Sizing the grid from the first figure, I guessed a capacity near 9,000 saves a second.
It was three times that, and the first surge of 21,000 was served without a refusal.

## 2. Nothing was ever refused

At three times their capacity those 120 servers refused nothing. Saves waited up to 16 s, and the p99 was still 2 s
more than five seconds after the surge. Limits on requests in flight did not bite, because each device has few.

A save needs seven of ten servers, so refusing at random is worse than it looks: if each lets half in, 17% of saves
succeed and the rest waste five servers' work. So the choice follows from the file and the clock, and holders agree
without talking. Three steps, on 20 servers held to three cores of a machine that was busy with other work, so the
figures are rough:

| Step | Saves confirmed 5 to 15 s after the surge | What went wrong |
|---|---|---|
| Refuse writes too, at three times the threshold (80578d5) | 33% | Holders that missed a write had to be repaired, which kept them overloaded. It never recovered |
| Never refuse a write | 98% | Refusals took over: 6,000 claims and 2,000 withdrawals a second for 80 saves |
| Withdraw only where granted; a refused device rests (3ef0ce6) | 100%; 65 to 70% in a run beside a load average of 118 | Throughput in the surge was still about half of the best |

The threshold of 24 waiting devices is there because a slow server with a few clients is not overloaded: they slow
down by themselves, and an error would help nobody.

On 900 servers a surge to 42,000 saves a second now ends within 5 s, but throughput sags from 29,000 to 18,000 as it
goes on, and a refusal's p99 is 12 s where it should be 1. The devices' machines were saturated too (operations
started up to 4 s late), so part of that is the generator's.

**Still open.** The busiest files' devices build a backlog of their own and need 30 s to clear it. I guessed that
their saves were being refused and retried, and made a refusal drop the edits that had queued for over 2 s (cebef45).
More were refused (31% against 10%, at a slightly higher load), but the p99 after the surge stayed at 20 s. Those
devices' processes were at a full core throughout; probably their saves are seldom refused, since they hold a claim
and need little from the servers but the write. A plain limit on the queue's age would fix the figure, and would also
fail a program that starts a thousand writes at once on a slow link. I left it.

## 3. Waiting for servers that will never answer

Every wait on a silent server is 3 s, so each one shows as a shelf in the p99.

- **A device with an old view.** After four holders were replaced, a device asked the old ten, heard of the change
  from six, and still waited for a seventh. Each device paid once for each group. It now asks again as soon as four
  have answered and the holders turn out to have changed (bf86a9b).
- **A device with an old base.** The first full storm confirmed every save from 30 s on, but files that kept seven
  servers had a p99 of 82 ms against a calm 28, and 3 s once the load was lowered. A tail that grows as load falls
  pointed at something that expires. When another device has saved and six seconds have passed, the first device's
  base is gone. Eight servers said so, and it then searched the silent two for 3 s and the stand-ins for 3 more,
  before claiming afresh. It now claims afresh at the fourth denial (aa45e97). My first script to reproduce this saved
  twice a second and found nothing.

The first storm, before that change. From 290 to 930 s the load is a tenth of the peak:

![The first storm](scale-first-storm.png)

The second storm, after it, ran on the grid that the rolling restart had left, which is slower when calm (see below).
The shelves are gone, but the bulk of the tail is no better:

| Files that keep seven servers | Calm p99 | First 30 s, p99 | After that, p99 | After that, p99.9 |
|---|---|---|---|---|
| First storm, on a new grid | 28 ms | 46 ms | 82 ms | 6,062 ms |
| Second storm | 39 ms | 116 ms | 69 ms | 138 ms |

A file that has lost three holders waits for the slowest of the other seven, so some rise is inherent.

## 4. Left open by those runs

- **A changed view costs every device.** After the rolling restart the devices used twice the processor time, and the
  p99 stayed at 45 ms against 26 before; after the partitions it was the same. The likely cause is that each device
  checks the signatures of each new view, and a cold device does so on every operation. I did not profile it.
- **A partition is a storm on both sides.** Within 19 s groups with four holders cut off replace them, and after the
  heal the slots move back. For another 20 s servers refused some work and 11% of saves failed.
- **In a total outage devices retry too eagerly.** With every server off, the generator's processes used 75 cores,
  against 13 at the peak. That is probably part of the 35 s that recovery took.
- **Followers ask everyone.** Sending the last chunk with the answers took 40 followers from 0.79 to 0.67 cores, in one
  noisy pair of runs. A thousand still keep ten servers 70% busy.

One count misled me: after the run on members' links, the census found five files with fewer than seven shares. It
gives a server 1.5 s, and had begun on new connections with 250 ms and loss still in force. All five were read back
whole, and the next census found 99,999 files with ten shares and one with nine.

## 5. Measuring again

By `b40739e` a save had a spare fetch and could follow another, handlers ran without tasks, digests were 1,024 bits wide,
and membership had generations and eras. The machines were of the same number and size, but not the same machines. This time I
also recorded how much of each one's time its host took: 1% at the median, and 16 to 34% for the worst.

| | First figures | A | B | C |
|---|---|---|---|---|
| Peak, save median in ms | 5.8 to 7.8 | 7.1 | 7.5 | 6.9 |
| Peak, save p99 | 22 to 39 | 51 | 37 | 32 |
| Peak, servers' cores | 53 to 68 | 61 | 64 | 61 |
| Peak, devices' cores | 13 to 14 | 14.7 | 15.0 | 14.4 |
| 6,000 a second, p99 | 29, 37, 58 | 3,844 | | 54 |
| Storm, keeping seven, p99 in the first 30 s | 46, 116 | | 130 | |
| The same, after that | 82, 69 | | 75 | |

Servers cost what they did. Two things had got worse on devices, and `8406e9a` changes both.

### A fetch for every queued edit

A's long tail came from the machine with the busiest file. Its process was at 0.89 of a core, operations started up to 0.3 s
late, and the host took 29% of the machine. A profile at the peak was flat. Alone, that file's 270 saves a second cost
the device 1,117 and 1,150 µs each, against 961 and 1,000 at `7446852`. An edit that queued now fetched its own chunks at
once. On a far link that hides a round trip; on a near one it replaces a batch's few merged fetches by a task and four requests
for each edit. So it is now done only where saves also follow one another.

`bench/saves.py --sizes 2M --reads 0 --rate 270 --link 3,1000,0 --uvloop --edits 100:25,1000:25,4K:45,16K:5`, taking
turns on three cores of a busy machine:

| | Fetching ahead | Fetching together |
|---|---|---|
| Device's µs for a save | 802, 1,029, 806 | 798, 656, 694 |
| p99, ms | 24, 33, 28 | 29, 25, 25 |

That is a seventh less. The commit's message says 40%, from runs that had not taken turns. C had this change, and a p99 of
54 ms, but its host took nothing from that machine. I believe that the host made most of the difference, and cannot show it.

### A round trip that remembered its handshake

I had put the storm's first 30 s down to stand-ins joining and rebuilding. This time the p99 was worst, about 190 ms, in the
first 8 s, when nobody had been replaced and the servers were less busy than before. In the first 6 s, 1.9% of those saves took
0.1 to 1 s, against 0.04% and 0.2% in the two earlier storms. Reads and new devices had no such tail.

Those ask all ten. A save under a standing claim asks only four for its chunks, and another after three usual round trips.
A link's first sample includes connecting, while every device connects at once, and the mean forgot it by an eighth with each
request. Most links are seldom used. That had always been so, but such a link also passed for a far one and got three spares.
Once "far" went by the quickest reply, it got one spare and the long wait.

The mean is now at most twice the last sample. In the simulator, with connections made at a round trip of 200 ms that then falls
to 2, a save whose first three fetches go unanswered took 2.1 s and now takes 34 ms. `tests/simulation/test_near_links.py` has that case.
Going by the quickest reply here too would have had every device ask more servers just when they are overloaded; I did not build it.

Section 6 has it on 900 servers. Small storms on 40 servers and three shared cores were too noisy to tell. Their p99 in ms, calm and then
just after the loss, was 162 → 197, 59 → 101 and 78 → 133 without it, and 155 → 128, 123 → 73 and 168 → 165 with it.
The calm figures made me fear that it asks more servers under load. On starved cores a fetch asked 4.12, 4.12 and 4.05 with it, and 4.11, 4.11
and 4.12 without.

### Still unexplained

- Two of the storm's 518,000 saves to files that kept seven servers took over 2 s, and up to 10. So did three to other
  files, long after their holders had been replaced. The second storm had such saves too.
- A's census found two files with six shares and six with seven to nine, and C's one with nine. B's sample, a minute after A,
  found none, but it covers one file in 25. The census gives a server 1.5 s on a new connection, so it may only have been impatient.

## 6. The storm at `2ccece9`

One run on a new grid, on machines of the same number and size. `double` was not repeated.

| | B | `2ccece9` |
|---|---|---|
| Peak, save median and p99 in ms | 7.5, 37 | 4.8, 21 |
| Peak, servers' and devices' cores | 64, 15.0 | 51, 10.5 |
| Storm, keeping seven, p99 in the first 30 s | 130 (3.5 times calm) | 28 (1.3 times) |
| The same, after that | 75 (2.0 times) | 27 (1.3 times) |
| The slowest such save | 10 s | 0.38 s |
| Saves confirmed in the first 30 s | 99.94% | 99.90% |

The tail just after the loss is gone: 36 ms in the first 5 s, where B had about 190 in its first 8 s. That fits the round trip that remembered
its handshake. But no machine lost as much as 0.1% of its time to its host, the grid was new where B's was not, and the victims
were others, so one run cannot divide the gain. Each devices' machine had a calm p99 of 16 to 27 ms, the worst being the
one with the busiest file.

The worst moment for files that keep seven is now the return: 51 ms in its first 5 s and 40 in the next, and 29 over the whole
minute. Three servers refused new work for 1 to 2 s just then, and no operation failed. One more did while the files were being made.

Still unexplained:

- Seven saves took over a second although begun 21 to 59 s after the loss, when the sample had no file below seven shares. The
  slowest took 10 s. All were to files that had lost four or more holders. B had such saves too.
- From 140 s after the loss, each sample found up to eight of its 4,000 files with seven shares, and some samples none. The
  census after the load found none in 100,000, so the sample probably catches saves on their way.

## The second figures

Section 5 discusses these. The machines were as for the first figures, and a few lost up to a third of their time to their
hosts. The history checker reported nothing in any run, and each read all 100,000 files back.

The runs are of commit `b40739e`, in this order:

| Run | Scenario | Grid |
|---|---|---|
| A | `double` | New |
| B | `storm` | As A left it |
| C | `double` | New, and queued edits fetch together, as they do since `8406e9a` |

| Scenario | Target | Measured |
|---|---|---|
| Peak: 3,000 saves and 3,000 reads a second | save p99 ≤ 50 ms | C: save median 6.9 ms, **p99 32 ms**; read 3.1 and 19 ms. B: p99 37 ms. A **missed**, with 51 ms. All confirmed. The servers used 61 to 64 cores |
| 6,000 saves a second | no collapse | All confirmed, at the rate offered. C: p99 54 ms. A: **p99 3.8 s** |
| The storm: saves confirmed | ≥ 99% from 30 s on | **100%** from 30 s on, and 99.94% before |
| The storm: files that keep seven servers | p99 ≤ 2× calm | 75 ms from 30 s on, which is 2.0 times the calm 37 ms, so at the limit. **Missed** in the first 30 s, with 130 ms |

The tail depends much on one machine, whose devices have the busiest file. In A it lost 29% of its time to its host at
6,000 saves a second, and its saves fell 5 s behind before they caught up. The other 24 machines' p99 was 37 and 59 ms
in A, 28 and 39 ms in C, and 50 ms in the storm from 30 s on.

Repair in B's storm, on a sample of 4,000 files:

| Files left with | Share of files | Repaired |
|---|---|---|
| 5 or 6 shares | 3.7% | 20 s after the loss. Until their holders are replaced, a read waits 3 to 6 s, and a save up to 13 s and may fail |
| 7 | 12.7% | 99% of them 140 s after the loss |
| 8 or 9 | 64% | Within 30 s of a holder's return. One that stays away is replaced after 15 minutes, which is after the run's end |

## The first figures

These are from `7446852` and the commits before it.

900 servers ran on 36 virtual machines (8 AMD EPYC cores, 32 GiB and one virtual disk each), and 2,000 devices on 25
more (4 cores each). TLS, validation and fsync were on, with default settings. The network was a user-space tunnel
with a round trip of 2 ms, which used some of those cores. Processor speed may differ by a factor of two between such
machines. Each row is one run of 1 to 18 minutes unless it says otherwise, and the rows come from several
commits; sections 1 to 3 say what changed between them. **The history checker reported nothing in
any of them.**

| Scenario | Target | Measured |
|---|---|---|
| Peak: 3,000 saves and 3,000 reads a second | save p99 ≤ 50 ms | Save median 6.0 ms, **p99 26 ms**, all confirmed; read 2.7 and 17 ms. The calm phases of the other runs gave 22 to 39 ms. The servers used 56 cores |
| The peak on members' links | report it | Save median 123 ms, **p99 660 ms**, all confirmed; read 43 and 255 ms |
| 6,000 saves a second | no collapse | All confirmed, p99 37 ms (29 and 58 in two runs that lack one or two devices' machines) |
| Capacity | report it | About **28,000 saves a second, 130 for each server core**, beside 3,000 reads. At 21,000 the 23 of 25 devices' machines that reported saw no refusal, but a p99 of 2 s |
| A surge to 42,000 saves a second | refuse quickly, recover in 10 s | 23,000 a second are saved. A refusal takes 0.36 s at the median and 12 s at p99. Refusals end within 5 s of the surge. **Missed** for the busiest files: see section 2 |
| The storm: saves confirmed | ≥ 99% from 30 s on | **100%** from 30 s on, and 99.7% before |
| The storm: files that keep seven servers | p99 ≤ 2× calm | 69 ms from 30 s on, which is 1.8 times that run's calm 39 ms. **Missed** in the first 30 s, with 116 ms; stand-ins join and rebuild then. That grid had just been restarted; 69 ms is 2.7 times a new grid's calm |
| The storm: repair | weakest first; 10 shares in the end | See [below](#the-storm). In an 18-minute run all 100,000 files ended with 10 shares |
| Rolling restart of all 900 in 72 s | right answers | All confirmed, p99 59 ms. Figures and checks cover 22 of the 25 devices' machines |
| Partition into halves, for 19 s | right answers | 63% of saves confirmed, 89% in the next 20 s, 99.8% in the 20 s after that |
| One-way partition of a quarter of the servers, for 19 s | right answers | 92% confirmed, 97% in the next 20 s, then all but one |
| Power cut on every server's machine, dropping unsynced writes | nothing saved is lost | Nothing lost. Saves resume about 7 s after the restart begins, and the backlog is gone after 35 s |

Members' links lose 1% of packets each way, and servers are 40 ms from each other. Bandwidth was not capped. Most
saves take two round trips, since an edit at a random offset first needs the chunks at its edges.

| Round trip | Devices | Save median, ms | Save p99, ms | Read p99, ms |
|---|---|---|---|---|
| 20 ms | 24% | 43 | 103 | 70 |
| 40 ms (with the busiest files) | 24% | 86 | 598 | 133 |
| 60 ms | 24% | 125 | 305 | 193 |
| 100 ms | 24% | 205 | 647 | 311 |
| 250 ms | 4% | 510 | 1,811 | 773 |

### The storm

At peak, 135 servers picked at random are paused, so they close nothing and answer nothing. Three minutes later 81 of
them return: a third each with current, old and empty disks. The other 54 never do.

![Save p99, saves confirmed, and files by number of shares through a storm](scale-second-storm.png)

This is the five-minute run that the saves' figures come from. One of the devices' machines missed its start, so the
load was 96% of the peak.

Shares are counted on a sample of 4,000 files. A server is replaced sooner the fewer holders its group has left
([the design](../docs/design.md#membership)), so the weakest files are repaired first. In the 18-minute run:

| Files left with | Share of files | Back at 10 shares |
|---|---|---|
| 4 to 6 shares | 5.2% | 20 s after the loss |
| 7 | 14.5% | 140 s |
| 8 or 9 | 57% | 25 s after the return, or 16 minutes after the loss where a holder stayed away |

Given the same victims and links of 100 Mbit/s, `bench/real_size.py` predicts 5.1% and 14.7%, and 20 s and 130 s.

## Details that the manual leaves out

A local grid's servers run under `SCHED_BATCH`, so that a server that wakes does not push a device off its processor. A local grid that is founded with more than 100 servers has one ring in place of four, because one machine pays for all their connections.
