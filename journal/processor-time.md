# The processor time of a small save, with two rounds

## The problem

The aim was three times `bench/roofline/bare.py` for a save, and then 1.5. Release 0.5.0 missed it, and history, authors, shortened writes and more carried claims have added to that.
**The aim is still missed.** The changes below take 7 to 9% off a device, and about as much off a server that runs by itself. [performance.md](../docs/performance.md#processor-time) has the totals.

## The limit

`bare.py` has one round. With a signed and synced notice (`patches/bare-with-a-notice.patch`), in turn on a loaded machine:

| µs for a save | `bare.py` | With the notice | |
|---|---|---|---|
| A server | 442; 469; 385 | 707; 707; 644 | 1.6 times |
| The device | 1,036; 1,068; 935 | 1,469; 1,493; 1,338 | 1.4 times |

So no server in Python reaches 1.5 with this protocol. `bare.py` itself is unchanged.

## How it was measured

The machine had no hardware counters, and other work at a load of 40 to 60. So all builds ran at once on one grid in memory: servers as in `side_by_side.py`, and devices as one process for each build.
Two copies of one build differed by up to 2.5% on servers, and unchanged reads by up to 6% on devices. A sampler on the thread's own clock found the places, which `cProfile` distorts.

The interpreter takes 60% on both sides, and a line that runs once in a save takes 1 to 4 µs, most likely in cache misses. So it paid to leave a whole part untouched, and not to polish one.

## What each change gains by itself

| Change | Of | Time afterwards, in each run |
|---|---|---|
| Nonces straight from the kernel, a native type for packets, a plain function to decode | A device's save | 1.00; 0.98; 0.97 |
| | Its read | 0.98; 0.98; 0.99 |
| It does not parse its own header, query an unchanged database, or copy its draft through generators | A device's save | 0.94; 0.98; 0.96 |
| Rounds form no cycles. Each read had left 130 objects to the collector | A device's save | 0.99; 0.97; 0.96 |
| | Its read | 0.83; 0.96; 0.92 |
| Overwriting one chunk asks the disk nothing about room | A server's save | 0.98; 0.95; 1.01 |
| A hold gets a timer only when a claim waits | A server's save | 1.00; 0.99; 0.99 |
| Huge pages for the heap (`server/huge_pages.py`), which grows from 39 to 40.5 MiB | A server's save | 0.92; 0.95; 0.99 |
| History finds a block once for its 32 leaves | Putting an edited chunk away, with its checkpoint | 540 to 350 µs, in one simulated run |
| A member's poll needs no task and no count of free space | A server in the field | Not timed. They were about 3% of its profile |
| History's rules are skipped when the one copy left is a child that names nothing new, and a lone copy is not checked for piling up. Timed together | A server's save | 0.97; 1.00; 0.95; 0.93. Two copies of one build gave 0.97 that day |
| A notice is parsed once | A server's save | Too little to show |

History's part comes a minute after the save, so a short benchmark misses it and a longer one charges it to whatever runs then. That is most likely why one round of `compare.py` gave a read 2.4 times bare, and another 5.3.

Huge pages gain nothing for a local grid, and so nothing in `compare.py`: its servers are forked, and keep sharing their memory. Forced on them, they gained 1, 9 and 3%.
They were measured only in virtual machines whose kernel gives none unasked. A device gained 6 to 9% too, but a library should leave its program's memory alone.

## Tried, and not kept

| Trial | Time afterwards | Why not |
|---|---|---|
| The device keeps no books for a session and shortens nothing (`patches/no-bookkeeping-on-devices.patch`, unsafe) | Save 0.86; 0.88; 0.87. Read 0.90; 0.89; 0.88 | Without the shortening that is 9%, and the most that a transport in C could gain. It would split five classes between two languages |
| No shortening | The device's save 0.95; 0.97; 0.99; 0.93 | It costs a datagram. To skip it only for near servers would help the benchmark, and no member |
| No claim goes along | The device's save 0.92; 0.96; 0.97; 0.91 | A rival then costs a round trip |
| A carried claim is not verified | A server's save 0.95; 0.95; 0.95 | A forged one could shorten others' turns. Verifying it only when a rival comes would put a check off |
| Loops for generators and the like, in seven files (`patches/small-trims.patch`) | A server's save 0.98 to 1.00 | Within the noise |
| The device reads its socket up to four more times before it returns to the event loop | Its save 0.99; 0.94; 1.01. Read 0.99 | Within the noise, and only replies from one room come so close together |
| The device's program runs on uvloop | Its save 0.95; 0.97; 0.95. Read 0.99 | The loop is the program's to choose |
| Debian's optimized build of Python 3.11, in place of a plain one | A server's save 0.84; 0.93; 1.02; 0.96. The device's 1.02; 0.99; 1.04 | It is the volunteer's to choose. The first run promised more than the others bore out |
| No timer for a round's wait | The device's save 0.98 to 1.02 | Nothing |

## Against 0.5.0

`compare.py` as in the manual, three runs each in turn on a quiet machine, in µs.

| | 0.5.0 | With the changes above |
|---|---|---|
| A save at 33 a second: a server | 1,993; 1,942; 2,012 | 2,130; 2,005; 2,123 |
| The device | 4,092; 4,091; 4,300 | 4,630; 4,447; 4,657 |
| Saturated: a server | 768; 753; 774 | 884; 831; 932 |
| The device | 2,420; 2,501; 2,463 | 3,054; 2,715; 3,019 |
| A read: a server | 428; 369; 414 | 478; 414; 502 |
| The device | 2,201; 2,127; 2,200 | 2,332; 1,905; 2,509 |

So a save is still dearer than it was. By the difference of two profiles, shortening is two fifths of what the saturated device has added, and the credit and history a fifth.
At 33 a second a server checks 3 signatures, syncs twice, writes 6 times and makes about 480 Python calls for a save. The device signs 4 times, sets 3 timers and makes 1,400 calls.
A sixth of a server's read in that row is what it does when idle, above all heartbeats.

## Twenty servers on two cores

`python -m bench.field two-cores --largest 2000000 --seconds 30`, with both builds at once on separate cores of a machine that ran nothing else. Small saves' median / p99 in ms; the floor's p99 was 123 to 134.

| Seed | Without huge pages | With |
|---|---|---|
| 1 | 700 / 5,167 | 671 / 3,503 |
| 2 | 483 / 4,258 | 457 / 4,155 |
| 3 | 670 / 3,208 | 566 / 3,121 |

Nothing failed, but **the p99 is 23 to 34 floors, and the aim was 4**. The doubled peak brings 1,340 writes a second. At 1 to 2 ms each they fill both cores before any read is served.

A second attempt, beside 0.5.0, met a starved host. Three of its six runs passed their time limit. In the one whole pair 0.5.0 had 1,260 / 6,379 and no failure,
and this code 1,009 / 6,820 with 6 of 5,000 operations refused as overloaded.

## Wrong guesses

- That the cost lay in what every packet does. A server's books are [2% at most](packets-and-wake-ups.md), and a device's 9%.
- That a profile's microseconds could be added up. A list of small cuts promised a fifth, and gave a third of that.

## What is left

- A sync in a thread, as on any hard disk, adds 10 to 14% to a server's save.
- After a stall on the event loop, key notes go through two tasks and a thread for up to a minute. That was a tenth of the main thread in one profile.
- Three times bare needs a third less. Only a whole small write in native code, rules and store included, seems able to give that.

## What 0.8.0 added

One benchmark gave a device's save 1.12 times 0.7.0's time, and another 1.01. So we counted, with `cProfile`, `strace` and callgrind, over 100 or 200 paced saves.

| For a save | 0.7.0 | 0.8.0, before the changes below |
|---|---|---|
| A device's Python calls: on loopback, two loads; 40 ms away | 1,563, 1,545; 1,706 | 1,621, 1,640; 1,737 |
| Its instructions, in millions | 6.03 | 6.26 |
| Its system calls | 107 | 109 |
| A server's Python calls: at 33 a second; at 5, with more background work | 652; 959 | 687; 1,029 |
| Its system calls, under `strace` at 8 a second | 77 | 55 |

We had expected one piece of waste, and there is none. A device notes ten holders' clocks, signs a day, looks for earlier authors, checks for the trash and for a sibling process, and sets a shorter timer for the alarm. Each takes between 4 and 30 calls.
A server adds the holds' accounts and the queue, and saves a signature and a thread hop. Its instructions could not be compared: callgrind gave 11 against 16 million, but under it the runs were long enough to take in different background jobs.

| Change | Python calls saved by itself |
|---|---|
| A view's tenures are not compared with themselves | 36 |
| A link that is owed nothing skips its deadlines | 30 |
| No names are unveiled from an absent section | 3, and a hash |

Together they took the instructions from 6.26 to 6.22 million, in one run that also had more wake-ups. That is too little to time.

Two cuts that looked plain were not made. A save's 46 `getrandom` calls take 0.9 µs each when warm, which is under 1% in all, and a buffer would repeat nonces in a forked or restored process.
Its 11 `getpid` calls take 0.3 µs each.

Four rounds side by side on a quiet 32-core machine, with those changes and [the manual's commands](../docs/performance.md#processor-time), in µs:

| | 0.7.0 | 0.8.0 |
|---|---|---|
| Loopback, paced: a server | 2,281; 2,402; 2,365; 2,140 | 2,559; 2,124; 2,220; 2,142 |
| The device | 4,753; 4,971; 4,881; 4,381 | 5,568; 4,640; 4,701; 4,607 |
| 40 ms away: the device, paced | 5,461; 5,307; 5,329; 5,125 | 5,848; 5,396; 5,467; 5,207 |
| Back to back | 4,119; 3,457; 3,917; 3,740 | 4,263; 3,975; 4,292; 3,866 |

A server costs what it did. A device that is 40 ms away costs more in all eight pairs, by 2 to 15%. **The aim of 0.7 is missed on both sides.**

## Polls, and a native transport on servers

On 1,000 servers a poll is the most frequent request, with 12 to 16 for each save and read. A server makes about 60 Python calls for one. We tried to make them cheaper, and fewer.

Callgrind counted a server's instructions over 600 requests, twice, with the four builds in one grid. The figures are in thousands, and include background work, which is why the two counts differ.

| Build | A poll | A `Look` |
|---|---|---|
| As it is | 321; 249 | 370; 270 |
| A handler of its own for a member's plain poll | 305; 257 | |
| That, and no coroutine around it (`patches/polls-without-a-coroutine.patch`) | 307; 225 | |
| No books at all for a request of one datagram (`patches/no-bookkeeping-on-servers.patch`, unsafe) | 326; 279 | 342; 251 |

The second and third builds do nothing for a `Look`, and gave 345 to 361 and 255 to 257. So no gain stands clear of the noise, which is about 7%. The last row bounds what a native transport could gain on a server.
Timed side by side, its save took 1.04, 1.02 and 0.93 times the mean of two unchanged builds. None of the three was kept, and no native transport was written.

`bench.rounds --servers 30 --mix new --files 200 --seconds 30`, with seeds 1 and 2:

| Rule | Polls for each save and read | A save's p90, in ms | A read's |
|---|---|---|---|
| As it is | 15.0; 16.2 | 387; 278 | 124; 110 |
| No councillor to spare for a lost packet | 14.7; 15.8 | 436; 301 | 203; 183 |
| A holder is prompt within 1.3 times the seventh, not 1.15 | 15.2; 15.8 | 379; 297 | 124; 110 |
| Within 1.6 times | 15.3; 16.7 | 441; 323 | 203; 110 |

We had guessed that these thresholds set the number. They hardly do, most likely because a round that asks too few then asks the whole council. Fourteen answers of 21 is what the guarantee takes, and only about eight holders are prompt.
What did pay at this scale is [keeping sessions longer](long-sessions.md).
