# Racing devices

## The problem

The tie-break makes servers agree, but lets a confirmed edit lose to a sibling. The starting design cured that with
single-register Paxos, the sequence number as ballot, and settled contention by random backoff. Safety was kept as it
was. The question was throughput and fairness: eight devices on one ledger must total 500 appends a second, and a
distant one must not starve.

## Options

**Backoff (not built).** A takeover costs a claim, about 3 ms, and spoils the write in flight. Seven waiters that each
back off for 1 to 16 attempts come back every 3.5 ms between them, so most of the time goes on takeovers: about 250 a
second on paper. That estimate was never measured.

**A queue of claims on the servers.** A server delays a rival claim until the current claimant has written, and serves
claims in number order. Numbers are microseconds of a clock that is moved up to the highest number seen, so the order is
about first come, first served, and the same on all ten. Delaying is always safe, so the queue is outside the safety
argument. It also makes a cold save two round trips in place of three, since a first claim is usually high enough.

`bench/rivals.py`, eight processes on loopback. "Quiet" is a machine that ran nothing else, with a floor of 1.3 to 1.6 ms;
"shared" is a faster processor under other load.

| Design | Appends/s, shared | Appends/s, quiet | Slowest device's p99, quiet |
|---|---|---|---|
| Queue, one write a turn | 306 | | |
| The same, with the base shown saved by the claim (last at `b477f22`) | 408 | 298, 299, 300 | 43 to 71 ms |
| The same, and a busy session keeps its turn for 12 ms | 388, 683 | 375, 388, 410 | 103 to 107 ms |

Bursts stayed. They buy 30% more appends with twice the p99, and only for sessions that edit again within 2 ms; a device
on a real link never bursts. On the quiet machine a lone appender takes about 2 ms, so no turn length reaches 500 there.

## Two far writers

One file in twenty has two writers, and they had been timed only on loopback. At 40 ms a save took 200 ms whenever the other
device had saved last: a fetch, a write in vain, a claim and a write. A claim brings the edit's chunks with it, so a session that
expects a rival now claims in place of fetching (`42df431`). Edits that waited behind the claim still fetched from their own last
version, and again when their turn came, which gave the rival time to overtake them (`ceaac86`).

`bench/saves.py --link 40,20,0 --second-writer S`, one run each on a busy machine; p50 / p99 in ms.

| Saves a second, and the second writer's part | Before | Claiming | And fetching ahead from the claimed version |
|---|---|---|---|
| 1, half | 182 / 247 | 97 / 200 | 97 / 200 |
| 2, a tenth | 96 / 255 | 97 / 199 | 97 / 197 |
| 5, half | 197 / 459 | 97 / 365 | 97 / 299 |
| 20, half | 654 / 1,927 | 657 / 1,588 | 311 / 688 |

`d12f138` against `b4e9c8f`, in the runs that [uplink.md](uplink.md#together) describes:

| | Before | After |
|---|---|---|
| 2, half | 145 / 293, 201 / 355, 200 / 206 | 104 / 192, 102 / 154 |
| 5, half | 202 / 439, 203 / 518, 202 / 505 | 104 / 291, 103 / 368 |
| 20, half | 796 / 2,271, 676 / 1,817, 707 / 1,791 | 341 / 851, 327 / 813 |
| 5, a fiftieth | 98 / 142, 99 / 250, 99 / 236 | 102 / 173, 100 / 295 |
| Loopback, 100, half | 9.8 / 27, 9.4 / 26, 8.8 / 28 | 8.8 / 27, 7.8 / 26 |
| Eight appenders, appends a second | 386, 400, 468 | 402, 364 |

Three more runs each at five a second had 202 / 506, 201 / 597 and 201 / 634 before, and 101 / 256, 100 / 304 and 105 / 338 at
`2ccece9`. Eight appenders made 436, 419, 506, 535, 441 and 388 appends a second before, and 398, 392, 529, 438, 400 and 426 at
`c7dedbe`. That is 5% fewer on average: inside the noise, but the other comparisons lean the same way.

A save sends 42 to 46 KB where it sent 58 to 64. A rare rival is not expected, so that row gains nothing. Two things keep the tail
long: a claim carries only the first waiting edit's chunks, and no version may follow a claimed one before that is confirmed.

## What went wrong

- **The floor lagged by one version per rival.** A writer knew only its own last save to be saved, so servers kept eight
  versions and every claimant verified seven new signatures. A grant now reports the state just before it. If seven would
  have acknowledged the base, it is saved, and the next header says so.
- **A distant device starved twice.** Its number was out of date on arrival, so claims lead the clock by a round trip,
  doubled at each loss. Then the simulator found a new device that only ever claimed, and so never measured a round trip.
- **An append was applied twice** when liars stored an attempt and answered "refused". Attempts that eight refuse were
  forgotten; they are now still looked for in the base.
- **Anyone who could read a claim could replay it** and hold the turn for ever. A claim now gets one turn.
- **An unused claim hid a saved version from watchers**, because they could no longer see that it was settled.

## What was dropped from the starting design

- *The "held" statement.* It only bounds old versions while nobody ever saves. See below.
- *Encrypted edit ids.* A session's versions form a chain, so "this session's last number among the ancestors" answers
  the same question. It takes one entry for each session in place of one for each edit, so eight rivals never evict one
  another, and it reveals nothing that a server has not seen in earlier headers.
- *Catch-up by the writer.* A server that lacks the base pulls it with the repair code, so the logic exists once and a
  member's uplink never carries it.

Dropping "held" had a price after all. Servers must refuse versions before a file's headers outgrow a message, and a
program that retried throughout a long spell of four full disks reached that limit, after which nothing could be saved
to make room. Now writers stop at three quarters of the limit, repair may use the rest, and past half of it a writer
calls saved the newest version that seven hold. Two narrower rules failed the same test first: they needed seven to hold
the *newest* version, or one that the full servers could no longer accept.
