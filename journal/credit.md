# No work starts without credit

## The problem

In a storm, servers' own work crowded members out, and only members were refused. Repair, uploads, scrubbing and feeds each had a
fixed rate, and membership had none. Devices had an allowance for repeats, but polls were outside it, and nothing limited new operations.

## What was built

| Cure | Where |
|---|---|
| **Budget.** One queue for a server's chores and for uploads, with credit that halves for each 5 ms that members wait | `server/limits/budget.py` |
| **Window.** Fewer operations at once while a file's holders answer late, or none answers | `peers/window.py` |
| **Pause.** 0.1 s after a first refusal, where it was 0.8 | `peers/patience.py` |
| **Repeats.** Polls need credit, and servers that stay silent get only half of it | `net/budget.py` |
| **No guess.** Nothing is fetched ahead after a slow save | `client/write/nearby.py` |

The budget holds back only the start of a piece of work. Holding back single requests would have let joins time out half done, and begin again.
Processor time is charged by estimate, in requests, so that the simulator stays exact. The measured signal is how long members' requests lie in the socket.
An earlier trial with one flat allowance failed 8 to 16% of the saves to groups that had lost four holders, so work that a save waits for never queues.

## Measurements

Each run had a virtual machine with 8 cores, or several. Cures were left out by a switch in a copy of the code. Other work on the save's path and on membership landed meanwhile,
so compare only within a table's row or a pair. **The hosts' speed drifted by more than most gains on one machine**: the same code gave save p99s of 0.5 and 16.6 s on two machines in the same minute.

### Slow disks

The simulated test with 40 ms seeks and syncs confirmed 133 saves in 6 s, of 360 offered. Half of the disks' reads were guesses at the next edit, and each late one was hedged to
more holders. With no guess after a slow save, and nothing else, all 360 are confirmed, on four seeds. The first suspects, the arc and the order of syncs and reads, were innocent.

### 225 servers

`long-storm --pace 0.3 --load 0.25`, with members' round trips, on two sets of ten machines at the same time. No operation failed in either. Save p99 in ms:

| | Calm | First 9 s | Storm | Return | Revoked: first 9 s | Later |
|---|---|---|---|---|---|---|
| No cure | 418 | 20,287 | 24,245 | 1,922 | 7,537 | 36,027 |
| All | 350 | 9,750 | 924 | 634 | 1,457 | 924 |

The first set's machines for devices were the slower, with a tenth of their time idle against a third.

### 900 servers

[The manual](../docs/scale.md) has the second run. The first (`--pace 0.7`) had a save p99 of 531 ms in the calm, 1.3 s in the storm, 1.5 s at the return and 3.0 s after the revocation, and
beyond the 1,000 busiest files 357, 647, 402 and 552 ms. Two of 1.1 million saves ended with their outcome unknown.

Three minutes after its revocation, one group in twenty still had a holder half way through its renewal, and those that were looked at were on two full machines. A short adoption now goes ahead of a server's other duties.
In the second run it was one in forty-five by then, which is no proof. The counts of `sampled_not_renewed` in both runs were too high, since the sampler did not yet poll.

The busiest file fell behind in both. In the first, its new devices piled up, each checking the roster, and its machine never finished, so that run's figures lack 11% of the operations.
In the second they were bounded. Its reads then took under a second at the median from 24 s into the storm, while its saves waited minutes, so the backlog is the regular writer's. The bursts of 10 to 25 s on the next busiest files after the revocation have not been examined.

### The busiest file

**A full batch was slower, for each edit, than a smaller one.** A batch ended at 256 edits or 512 KiB. But an edit at a random offset often touches two chunks, so such a batch could change more than the 256
that one `Write` carries. It then went as a large upload, in which each run of chunks is a `Part`: well over a hundred for each holder, and at most 32 at a time. That took 1.1 to 1.9 s, where a `Write` of
nearly as much mostly took under 0.5, and no batch may follow a large upload. By then the next batch was full too.

Now a batch also ends at 256 chunks, going by its edits' hints. And a chunk that is written whole and then in part counts once, where it counted twice. `tests/simulation/test_backlog.py` counts the parts: 2,010 for 200 edits before, and none now.

The simulator ran the real transport, with no reordering and 1% loss each way. Four holders were 28 ms away, three 50, two 100 and one 250. One writer made 156 saves a second of the load's sizes to a file of 8 MiB,
and three new devices a second made one each. The writer's median wait in seconds, on two seeds:

| | Before | After |
|---|---|---|
| Calm, for 12 s | 0.46 on both seeds | 0.46 on the first; the second was not measured |
| Cut off from 1 to 11 s: saves begun at 0 to 4 s | 11.6, 13.2 | 11.4, 11.2 |
| At 12 to 16 s | 20.7, 19.4 | 8.9, 7.7 |
| At 20 to 24 s, when the load ended | 24.2, 24.3, and growing | 5.3, 4.3, and shrinking |
| The longest wait of a new device in that run | 3.0, 3.9 | 0.6, 0.7 |

The limit alone gave about a third of the gain. That was measured without the real transport, with 16 s of load: a median of 25.0 s before, 21.3 with the limit, and 15.1 with both changes.

**The first guess, that the writer loses its turn to new devices, was mostly wrong.** It starts over about once in two batches, before and after, and without any new device the backlog hardly shrank either (without the real transport).
Fetching 128 runs at once instead of 64 gained nothing.

What is left:

- The run on 900 servers has not been repeated. Simulated processors take no time and that writer's process was nearly full, so its 3.4 s in the calm are not explained, and it may still fall behind.
- The margin is small: a backlog shrinks by about 0.3 s each second. A full batch still fetches most of its chunks after its claim. Edits of over 128 KiB and appends have no place in their hints, so they can still tip a batch into parts.
- **Reordered packets count as lost** (`is_last` in `net/pieces.py`). With the simulator's default jitter of 0.5 ms, which reorders, the window for replies (`net/downlink.py`) stays at its least, 16 KiB.
  A batch's fetch then takes 3 to 6 s, and 8 s of this load wait 33 s at the median, with or without the change. No reordering was set for the 900 servers.
  Since then, pieces that come within half a round trip of the last count as overtaken. In a test with that jitter the window had fallen to 19 kB, and now keeps its 197.

### Groups of the real size

`bench.field storm --servers 15 --rate 50 --households 20 --files 750 --shares 222000`. Saves confirmed, and their p99 where there is one:

| | First 20 s | From 20 s on | As some return |
|---|---|---|---|
| 0.3.0 | 99.0% | 94.6% | 92.8% |
| The budget on duties, reviews, jobs and transfers | 98.9% | 84.5% | 50.0% |
| Also on each few files that are adopted or ranked | All; 3.8 s | All; 3.8 s | All; 0.54 s |

The guess that a join is cheap once it has begun was wrong. A stand-in checked the signatures of 32 ranges in 32 tasks, each of which had a slice of every turn of the loop.
The last row also lets only one of them run in a turn. With 60,000 shares, that alone gave a p99 of 787 ms from 20 s on, and with credit 565. The calm p99 is 250.

### One machine

57 servers with their devices (`long-storm --pace 0.3 --load 0.04`), before membership's own cuts. The counting of shares is over half of this load, and the machine is full even in the calm.
Each line is one run, and the two machines are apart. Save median in ms, or the share confirmed where some failed:

| Cures | Storm | Return | Revoked: first 9 s | Later |
|---|---|---|---|---|
| None | 205 | 97.2% | 94.1% | 98.9% |
| All | 99.98% | 209 | 1,243 | 66 |
| All but the budget | 101 | 2,487 | 99.7% | 99.96% |
| All but the window | 138 | 1,082 | 4,973 | 28 |
| | | | | |
| None | 64 | 1,294 | 3,769 | 50 |
| All | 59 | 317 | 2,165 | 44 |
| The budget alone | 179 | 305 | 2,487 | 38 |
| The window alone | 84 | 961 | 4,244 | 57 |

So the gain after the return and the revocation is the budget's. In the field, save p99 in seconds:

| `bench.field` | All | None | All but one |
|---|---|---|---|
| `peak`, 20 servers on two cores | 0.43 | 5.7 | The window 1.6; the pause 2.0 |
| The same later, on another machine | 0.58 | 0.58 | |
| The same on three slow machines | 2.8, 6.4, 6.5 | | |
| `peak`, 30 servers and all devices on 8 cores | 14.1 | 9.9 | The window 27.9, and one read failed; the budget 10.5 |
| The same, on four other machines, in five runs | 0.5, 0.9, 3.8, 16.6, 22.7 | | |
| `storm`, 30 servers, from 20 s on, times calm | 1.17 | 1.13 | |
| The same earlier, on a machine with no time to spare, before duties took credit | 171 | 147, and 0.3.0 had 207 | |

No save failed in any of these, but for that last run with no cure. Before all of it, and before the save's path was shortened, 0.6 and 1.2% had failed on 8 cores. Where a machine has too few cores for its load,
none of the cures shortens the queue for sure. Repeats were never measured alone.

### The blackout

`blackout --servers 15 --rate 50 --households 30 --files 400`, on six machines, in turn. Seconds until normal:

| No cure | All, where silence does not narrow the window | All, where seven late holders do |
|---|---|---|
| 2, 2, 6, 6, 6, 7 | 2, 2, 6, 6, 6, 6 | 1, 1, 2, 2, 2, 2 |

But seven late holders are also what busy disks look like, and there the window cut the reads served within 2 s from 225 to 169. So it narrows only when no server at all has answered for 0.75 s.
That took 1, 2, 2, 2, 2 and 2 s, against 4, 6, 6, 6, 6 and 8 with no cure, in pairs on six machines.

## What failed

- **Counting any four late holders as a queue.** Servers that had just vanished then held up a device's other files: p99 2.0 s against 0.8 in the first 20 s of a storm. A holder now counts only if its last replies were slow too.
- **Giving the uplink slack for the process's own late timers.** A storm on 30 servers gave 1.18 times calm with it and 1.05 without. On 8 shared cores it gave 3.8 s against 9.0, which is within the drift. It was not kept.
  On a full machine the uplink's rate does fall, to a third or less, and saves then wait behind large ones. That is the next thing to look at.
- **Waking a refused device when its file's place on the dial comes round** was not built. Every refused operation would then get in, and nothing would be shed.

## The budget, as of 0.8.0

While members use a server, its own work and their uploads start only with credit (`server/limits/budget.py`). A request costs one, and so do 16 KiB or 100 files compared.
Credit comes at 1,400 a second, which halves for each 5 ms that members' requests wait beyond 8 ms. It goes to the first of these that wants it:

| Work | Its minimum, a second |
|---|---|
| Uploads, which wait only for other devices' small requests, and for half a second at most | 350 |
| Membership: joins, and then the groups with the most holders away | 110 |
| Repair of files that cannot be saved to | 40 |
| Other repair, and comparing | 10 |
| Repair of earlier versions for which `tenfold repair` waits; of others | 350; 40 |
| Feeds; scrubbing | 2; 2 |

Votes go before shares: while membership uses its minimum, repair that nobody waits for starts one thing in 4 s. A repair that a save waits for, and a group with fewer than seven holders present, never wait. Nor do heartbeats and answers.
