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

## Background work

On 1,000 servers in a storm, `Budget.review` took 6% of all processor time, since each new turn looked at every waiting one. Reviews are now spaced by 50 µs for each that waits. A thousand turns took 800,000 looks, and now take under 200,000.
History's minimum, 40 requests a second, is repair's 10 while a server is late. Neither has been measured at scale by itself.

One read there was told that its file was damaged, and to revive it. One holder that lacked the chunks, as a stand-in does, was enough for that verdict when the others were late. It is now given only if the silent and the overloaded could not make three.
