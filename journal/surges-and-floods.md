# A surge waits, and a flood is refused

**The problem.** At twice the capacity for 30 s, saves failed. At three times, queues took 5 to 8 s to drain, and 15 s in one run. We had [believed](late-servers.md) that one had to be traded for the other.
Both came from other causes.

## The surge

48 simulated devices have three files each. Counting each server's requests showed a collapse in the first 20 s, not a long queue. Writes under standing claims are never refused, so the queue reached 8 s before any device had heard of it.
A device with one request in that queue heard nothing at all, took the holders for absent after 3 s, polled, and claimed again. Those polls and claims took half of the servers' time.

| Step, on top of the one before | Failed, of 632 |
|---|---|
| A refused save has three more timeouts, if the refusal says that other files are being served | 154, of which 79 with an unknown outcome |
| A write that meets silence asks one holder, and that question is answered out of turn | 20 to 39, none unknown (three seeds) |
| Stored writes count as serving, and refused claims get the same patience | 0 to 10 (four seeds) |
| Five more timeouts, only for a device with up to six operations | 0 (three seeds) |

A word from the server when it queues a request would be simpler. The transport has only replies, and old devices would need to ignore it.
Giving every device that patience made a flood at five times drain too slowly: all that had got inside the window before it narrowed stayed there.
At first the patience was granted once and for all. One refusal just after the last served request then kept a save waiting 40 s for servers that served nothing. Each refusal now gives half a timeout.

**Cost.** Those saves wait up to half a minute, and the backlog is gone about 20 s after that surge. Before, they were told after 10 s that they had failed.

## The flood

Servers stayed fully busy through three times their capacity, and refused almost nothing. What drained slowly was the devices' own queues.
A device refused calls only after its queue had grown seven seconds in a row, and then only for 7.5 s. With five calls a second such a run is rare, so refusing kept lapsing. And a queue of 5 s serves no more than one of 1 s.

| `bench.overload --files 10 --seconds 20`, one run on a noisy host | Three times: served; drained | Ten times |
|---|---|---|
| Before | 85%; 14.7 s | 72%; 9.6 s |
| Refusing renews itself, and its wait shortens to 1 s | 68%; 3.2 s | 75%; 11.0 s |
| And replies count as late from 0.5 s, not 0.2 | 74%; 3.4 s | 67%; 12.6 s |

With twenty servers on two cores, that build failed 74 operations, where the load is only a little past capacity. So the wait shortens only where twice as many calls come as start. In a milder overload it is now 10 s, not 5.

## Reads on late servers

Reads had become slower than in 0.7.0, since they queued with new saves in an eighth of the turns.

| `bench.weak_servers --weak 20 --times 0.9 --away 1 --seconds 12`, two seeds | Reads' median, ms | Saves' median | Saves' p99 |
|---|---|---|---|
| Before | 503, 281 | 573, 381 | 1,703, 1,262 |
| Reads share the quarter that fetches have. Chosen | 249, 166 | 755, 535 | 2,135, 1,320 |
| Two reads may pass the device's window | 522, 307 | 628, 405 | 1,820, 1,169 |
| Both | 236, 165 | 855, 531 | 2,713, 1,309 |

An order creates no capacity, so saves pay for it. Twenty real servers on two cores ran six builds side by side, once, with the shortened wait that failed operations:

| | Failed | Saves' median, ms | Reads' median |
|---|---|---|---|
| Reads with new saves | 74 | 1,411 | 931 |
| Reads with fetches | 23 | 1,438 | 867 |
| Reads in a lane of their own | 77 | 1,675 | 885 |
| That, and replies are late from 0.5 s | 122 | 1,923 | 1,003 |
| That lane, and a least window of six | 126 | 2,044 | 859 |
| That lane, and servers under `SCHED_BATCH` | 22 | 1,400 | 709 |

We had guessed that longer queues at the servers would make larger batches, and so gain. Both ways of allowing them lost. `SCHED_BATCH` helps only servers that share a core with each other, so it was not kept.
In a profile of that field, handlers took a third of a server's time, and wake-ups and the transport most of the rest. On one busy core, checking signatures took 9%, sending 7%, and no other function of ours over 2%.

## Beside 0.7.0

Three rounds on a 32-core machine, with both releases side by side, changing cores each round. The first round's host was short of time. [Performance](../docs/performance.md#overload) has the commands.

| | Now | 0.7.0 |
|---|---|---|
| Three times the capacity: served | **69, 82, 76%** | 90, 80, 83% |
| Drained after, s | 4.4, 3.5, 3.7 | 7.0, 7.3, 14.6 |
| Calls refused | 70, 66, 70% | 57, 59, 49% |
| Ten times: served | **65**, 103, **69%** | 91, 106, 75% |
| Drained after, s | 3.2, 2.9, **5.4** | 11.3, 11.0, 10.5 |
| Two cores, where nothing failed: saves' median, ms | 749, 801, 728 | 1,025, 886, 559 |
| Saves' p99, s | **4.7, 6.7, 2.7** | 4.8, 6.8, 2.3 |
| Reads' median, ms | 317, 307, 255 | 394, 292, 181 |

The drain is met in five runs of six. Less is served than with 0.7.0, for [a cause that was traced later](stalls-in-a-flood.md). More calls are refused, since a long queue let edits of one file join, and was served after the flood.
The benchmark measures capacity with four devices to a file, and the flood with twelve, which need more claims. So it overstates the capacity for both releases.
Two cores are simply past their capacity in the doubled peak, and only less work for each request will help. Hard disks, 120 devices in one directory and one core's writes were not timed again.
Ten one-core servers at 400 writes a second had a median of 165 ms and a p99 of 334 in one run, with no failure.

## Background work

On 1,000 servers in a storm, `Budget.review` took 6% of all processor time, since each new turn looked at every waiting one. Reviews are now spaced by 50 µs for each that waits. A thousand turns took 800,000 looks, and now take under 200,000.
History's minimum, 40 requests a second, is repair's 10 while a server is late. Neither has been measured at scale by itself.

One read there was told that its file was damaged, and to revive it. One holder that lacked the chunks, as a stand-in does, was enough for that verdict when the others were late. It is now given only if the silent and the overloaded could not make three.

## The rules under load, as of 0.8.0

A server that is over 10 ms late reads all that has arrived, and works in slices, between which its replies leave (`server/serving/queue.py`). Within each row, members take turns.

| Requests | Share of its turns |
|---|---|
| Notices, polls, heartbeats, endorsements, and a `Look` with `only_asks` | Half |
| Reads, and a write whose claim has had its turn | A quarter |
| Members' other requests; other servers' | An eighth each |
| A write whose notice came in under half of its wait, less 25 ms | None while others wait |

Seven others have stored such a write, so it is *put off*: both requests are answered `busy`, and stored when there is time. The file's next write waits 0.3 s for its notice too.
If none comes, or a device repeats a notice that it cannot do without, the server is needed, and stores them all. Beyond 64 MiB, or 256 writes to one file, it leaves them to repair. So a weak server spends its time on the files that cannot do without it.

Every file has a place on a dial that turns once in 4 s. An overloaded server admits new reads and claims only on an arc of
that dial, so a file's holders refuse it together, and every file's turn comes round. The arc halves for each 150 ms that requests
wait beyond 0.6 s. A queue that is gone within a quarter of a second, as after a pause, does not count. A read or claim that has waited 2 s in a lasting one is refused.

A write that its save needs is never refused, since that would cost more than it saves. Instead `Stored` and `Report`, which also carry the server's date, say that the server is overloaded, however few devices make it so. Once four of a file's
holders have said so, and until they say otherwise or 30 s pass, a device

- keeps fewer operations under way, down to two, except on files that have seven prompt holders. If its queue grows for 7 s, or 3 s after refusals, calls that have waited 10 s fail as overloaded, with nothing sent.
  Where twice as many come as start, that wait falls from 5 s to 1 s. Just after holders were lost, it is five times the timeout. A caller that starts many calls at once, and then waits, is not refused;
- waits up to 0.5 s for the last holders before it polls the council;
- after four refusals, or while answers are 0.6 s late, first asks one holder other than the three latest, by a `Look` with `only_asks`, and waits if that is refused: 0.1 s at first, and up to 3 s. The arc for other requests is 16 times as wide.

A device with up to six operations refuses none of them, and asks for up to six times its timeout while refusals say that other files are being served.
A write that four holders leave unanswered for 2 s asks one of them the same question. If that says "overloaded", the write keeps its place in their queues for up to five timeouts, and polls nobody.

A program that outruns its own processor for 7 s has its oldest calls refused too, while over 1,024 wait.
An operation that fails in this way raises `OverloadedError`, an `UnavailableError` (exit code 3), and was not applied. A server logs when it starts and stops refusing.

These bounds come on top of [those that a caller meets](../docs/format.md#limits):

| What | Limit | Past it |
|---|---|---|
| Requests that a server has half received | 256 MiB in all | The oldest is dropped, and its caller sends it again |
| Replies that a server keeps in case they were lost | 16 MiB in all | The oldest is dropped |
| Saves that a device has on their way | About 2 s of its line, and 3 to 64. Small and large ones, and new files, are counted apart | They wait |
| Refused writes that wait for their base | 32 MiB, and half for one member | They are dropped |
| Stripes that wait to be taken | 32 MiB, each for 30 s | The device sends those shares itself |
| Parts that a server takes within half a second of another device's small request | 16,384 chunks a second in all | Each waits, for half a second at most |
| What a device holds for a server that is silent for 1 s | 32 more requests | They fail at once |
| An operation that makes no progress | 10 s (`timeout_s` of `connect`) | Unavailable, or unknown |
| Addresses being tried for `Reach` | 64 on a server | `busy` |
| Sessions that an introducer passes on | 8,192, and as many whose callers have not shown their cookie | The one that was silent longest is dropped |

## What is never refused, as of 0.8.0

A write that its save needs is never refused for overload, but the reply tells the device to slow down. An operation that is turned away raises `OverloadedError`, and was not applied.
