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

## 4. What is next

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
