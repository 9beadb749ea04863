# Small saves on a thin line

## The problem

On an uplink of 5 Mbit/s the p99 of small saves was four to six times that on 20. The aim was twice. Nearly all the slowest were documents of tens of kilobytes, or edits beside a larger save.

The *simulated day* is `bench.rounds --packets` with ten servers, one of them hung, 0.4% loss, 16 households, 120 new files, 26 saves a second for 40 s, no members' reads, and four seeds pooled: 3,978 small saves.
If each took only seven shares of itself and of what is ahead in its file, and two round trips, its p99 would be 543 ms at 5 Mbit/s and 244 at 20. So even the limit is 2.2 times. `python -m bench.behind` shows single scenes.

## Causes and cures

Each row leaves out that cure alone. With all, the day gives 215 / 322 / 849 ms (median / p90 / p99), and with none of these four 219 / 360 / 1,339.

| Cause | Cure | Without it |
|---|---|---|
| A process guesses 20 Mbit/s, and a document has left before any echo can steer. The router dropped 3,764 packets, and now 138 | Gauge the line by stamps (`net/gauge.py`) | 217 / 339 / 1,365 |
| A third of a small write repeats the last | [Shorten it](shortened-writes.md) | 218 / 327 / 903 |
| Datagrams left in order, so an edit waited for a document's ten shares | Edits first, and the three spare shares last | 216 / 326 / 867. The median of saves beside a larger one is 275, not 249 |
| A stream to a hung server counted as wanting a higher rate, which grew to ten times the line's | It counts for half a second | 215 / 323 / 849: nothing, once the gauge holds the rate down |

Three more show only in single scenes:

| Cause | Cure | Before; after |
|---|---|---|
| A notice queued behind later versions of its file | It waits only for its own version | The first of three documents: 1,180; 431 ms |
| After a move to a longer route, a document's echoes looked queued, and the rate sank to its least | Four late first stamps make every round trip be measured afresh | The slowest save of six runs: 22; 0.6 s |
| A rate that had given way stayed low for the next save | After a rest it returns to what the gauge has seen carried | Only tested, not timed |

## In the field

`python -m bench.field.pool --servers 15 --mix aged --files 200 --largest 1000000 --seconds 21 --visits 0 --up-mbit 5`, and the same with 20, on a machine that ran nothing else. One commit ran in turn with these cures switched off and on.
Cells are small saves' median / p99 in ms. No save failed, and no answer was wrong.

| Seeds pooled | 5 Mbit/s: off | on | 20 Mbit/s: off | on |
|---|---|---|---|---|
| 41 | 254 / 2,768 | 239 / 768 | 221 / 385 | 214 / 368 |
| 41 and 42 | 255 / 2,138 | 240 / 829 | 219 / 413 | 214 / 395 |
| **41 to 43** | 269 / 2,642 | **252 / 1,142** | 229 / 424 | **222 / 426** |

So the ratio fell from 6.2 to 2.7, and **the aim is missed**. Reads' p99 at 5 Mbit/s fell from 3.4 to 1.7 floors. Half of the slowest saves now wait for nothing but their own write, for about a second.
The simulator shows few such, and their cause is not known.

## What failed on the way

- **The order of the queue alone gained nothing** (p99 1,261 to 1,350), since the router's queue was the full one.
- **So did the gauge alone, nearly.** The steering took the rate back up to twice the line's within 0.3 s. It counted from round trips that were measured behind other sessions' openings. It also took the
  queue that the old rate had built for a fault of the new one. So the gauged rate is now a ceiling, which is lifted in steps, and earlier echoes do not steer.
- **One span was not enough.** A neighbour's small save fell between the two stamps, and the line seemed 0.4 as fast. The quicker of two spans counts.
- **Timing the echoes on the device** was not built: a device that is sealing reads them late, and would find a thin line on any network.
- **Letting the gauge raise the rate** was not built. A line that is policed passes a short burst at many times its rate.
- **The simulator misled twice.** Its jitter reorders the packets of most messages, which halved the rate even on a gigabit. And it lengthened all routes after the sessions were open. That was a fault of the benchmark, but it showed the stall above.

## What is left

- An edit behind a large save to the same file waits for seven shares of that: 1.4 s for 300 kB at 5 Mbit/s. To save it first would change the order of a device's edits.
- A process that has no open sessions cannot gauge its first burst.
- Servers under 2 ms away get no stamps, and servers send none. So a route that grows from there can still stall large messages.
