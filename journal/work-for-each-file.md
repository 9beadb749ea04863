# No event costs work for each file of a group

## The problem

Every storm had been run with 500 shares on a server, and the cooperative will have 222,000. A trial with that many
collapsed after a ten-second power cut of 36% of the servers. Its profile showed that the quorums were not the cost. Work
over whole groups was: comparisons hashed the group anew for every asker, replaced servers recounted their quota ledgers,
and stand-ins adopted 21,000 files for a holder that was back in seconds.

This entry has the benchmark, and the comparisons, ledgers and starts. [Repair and history](repair-in-a-storm.md),
[unpaid debts](unpaid-debts.md), [roll calls](roll-calls.md) and [late servers](late-servers.md) have their own.

## The benchmark

`python -m bench.scale run cut --shares 222000` gives 30 servers their part of the peak: 90 saves and 90 reads a second.
Fillers are written straight into the stores, which takes 150 s on 32 cores, and the filled grid is copied for each run.

The trial's fillers had no history. Ours have, and that changed the picture: release 0.7.0's way of comparing earlier
versions took 11 of 14 cores **in the calm**, and on six cores the grid did not even finish starting. Fillers are empty, so
the benchmark still has none of repair's bulk.

## Single events

`python -m bench.scale.events TEMPLATE`, for a group of 20,896 files. These are milliseconds of processor time on all ten
servers together, without the network. Each was measured once, on a busy machine.

| Event | Before | Kept digests | Also fewer ranges, and no shares |
|---|---|---|---|
| The first comparison after a start | 161 | 57 | 30 |
| Another, with no difference | 177 | 9 | 3 |
| A holder returns, and has missed 30 files | 142 | 13 | 12 |
| The same, beside three stand-ins that know few files | 303 | 20 | 15 |
| The same, beside three that know all and have copied none | Not measured | 122 | 39 |
| Requests of one comparison | 144 | 144 | 72 |
| A stand-in compares one file | 1.4, in two round trips | 0.4, in one | The same |
| The ledger, after a slot is lost | 424 | 11 | The same |

### Digests

| Option | Verdict |
|---|---|
| A sum of each file's hash, updated with every change | Constant time, but a member chooses what is summed, and can make two lists collide. A source's list could then no longer stand for the others' |
| Cached digests, checked against the store's list of changes | That list forgets a file once it is buried. A stale digest would hide a deletion from a joiner. Found by reading, before it was built |
| **Cached digests, whose cell is marked wherever a summary changes** | Chosen. The messages and hashes stay as they were, so it works beside 0.7.0. A save pays a dictionary look-up or two |
| One request for all ranges of a group | It would save 63 more requests of a comparison, or about 2% of the storm's processor time. Splitting no further than needed got the first half with no change of protocol. Not built |

Cached digests were not enough. A stand-in in debt lacks nearly every file, and each of those counted as a difference. A
joiner learns nothing from a source's lack, so it now skips those cells. A stand-in that has adopted all files but copied
none differs in every summary. For that, `protocol-6` has a second kind of digest, without the shares. It is used only once
three quarters of a range's cells differ, because always using it would make each start hash its files twice.
`model/comparisons.py` runs the real comparison against three liars while files change, and catches three planted faults.

### Ledgers

A server that loses a slot must stop charging its files' owners. We meant to keep a sum for each group and owner. But the
real cooperative has about as many such pairs on a server as it has files, so that would be one more entry for each file,
which every start would have to build. Instead the count now reads only the packed heads, at half a microsecond a file.
It still grows with the group, but is about as dear as thirty requests.

### Starts

A restart took 3.0 s of processor time until it listened, and 5.1 s in its first twelve seconds. Now it takes 1.6 and 3.0.
Most of the gain is from merging the catalog's changes into the table once, instead of one by one. That flatters it: the
filled grid has 185,000 such changes, as a server has after a refill, and a calm one has about 28,000. The rest came from
three first looks at every card or summary. The list of unsettled files is now kept up to date too, since history's
comparisons asked for it 300 times a second.

## Where the time goes

These are single runs on a quiet 32-core machine, with RAM disks, no network delay and the profile on. Eleven of 30 servers
are stopped for 10 s, and then killed and started. *Before* is the morning's code, and *after* has the kept digests, the
quicker start, and the first versions of unpaid debts, roll calls and history's running sums. Every answer was checked,
and none was wrong. Each cell has the saves that failed, and those that failed or took over 2 s, of about 900.

| Phase, of 10 s | Before, 14 cores | After, 14 cores | After, 6 cores | Witnesses of 320: before; after; at 6 cores |
|---|---|---|---|---|
| Calm | 2, 309 | 0, 0 | 0, 0 | 301; 320; 320 |
| Dark | 235, 734 | 0, 137 | 442, 801 | 200; 202; 197 |
| Back | 710, 936 | 0, 56 | 673, 889 | 176; 204; 187 |
| 10 s later | 440, 903 | 0, 8 | 634, 930 | 185; 265; 194 |
| 20 s | 167, 913 | 0, 0 | 616, 881 | 188; 303; 188 |
| 30 s | 40, 540 | 0, 0 | 500, 920 | 192; 316; 212 |
| 40 s | 0, 94 | 0, 0 | 416, 836 | 190; 320; 241 |
| 50 s | 0, 114 | 0, 0 | 203, 771 | 187; 319; 256 |
| Failed in all | 1,594 | **0** | **3,484** | |

On six cores, the code before never finished starting. After, on 14 cores, a save's median and slowest 1% were 11 and 44 ms
in the calm, 222 and 6,433 in the dark, 364 and 3,623 on the return, and 79 and 673 from 20 s later. About half of the 120
lost votes were back 15 s after the return, 90% after 30 s, and the last after 45 s. Most likely the last were last because
slots return a few at a time, while repair and history fill the processors.

The servers were computing, not waiting: all 14 cores were nearly busy from the cut until 30 s after the return. These are
their core-seconds in the 70 s from the cut. A dash is too little to have been among the largest.

| Work | Before, 14 cores | After, 14 cores | After, 6 cores |
|---|---|---|---|
| Comparing, with the scans that others ask for | 170 | 60 | 30 |
| Ledgers | Over 64 | – | – |
| History | 161 | Over 169 | 37 |
| Repair | Over 98 | 99 | 42 |
| Adoption | 67 | Over 24 | – |
| Views | 62 | 80 | 70 |
| The network | 166 | 187 | 126 |
| Saves | 43 | 71 | 31 |
| All | 901 | 784 | 388 |

History and repair take whatever is free, so their figures after are mostly work that got done, and no longer scans.

### With all of the release's changes

Later changes put repair off while servers are late, poll less, let calls wait out an outage, and compare in fewer ranges.
These are single runs again, two at a time, on a host that withheld two to three times as much processor time as before.

| Phase, of 10 s | 14 cores | 6 cores | 14 cores, hard disks |
|---|---|---|---|
| Calm | 0, 0 | 0, 1 | 0, 4 |
| Dark | 0, 125 | 28, 696 | 0, 100 |
| Back | 0, 97 | 23, 754 | 0, 139 |
| 10 s later | 0, 54 | 14, 861 | 12, 333 |
| 20 s | 0, 0 | 32, 866 | 8, 32 |
| 30 s | 0, 0 | 2, 851 | 3, 5 |
| 40 s | 0, 0 | 0, 885 | 0, 7 |
| 50 s | 0, 0 | 0, 840 | 0, 0 |
| Failed in all | **0** | **99** | **23** |
| Witnesses of 320, from 20 s after the return | 317 | 183 | 318 |
| Core-seconds in the 70 s | 761 | 380 | 694 |
| The network; views; repair; history | 185; 84; 110; 149 | 118; 61; 47; 36 | 194; 97; 85; 94 |
| Saves; comparing; adoption; ledgers | 70; 51; 18; 6 | 34; 26; 11; 3 | 75; 34; 9; 6 |
| Polls by devices; by servers | 117,000; 46,000 | 100,000; 44,000 | 126,000; 48,000 |

On 14 cores, more saves were slow after the return than in the earlier run: 54, against 8. On six, far fewer failed, but
mostly because they now wait: the median was 11 to 26 s until the run ended, and only 267 votes were back by then. On hard
disks, saves failed only *after* the return. Some had six confirmations, and five reads found their file undecided.
[The repairs that they needed waited at the disks](bugs/awaited-repair-queued-at-the-disk.md).

## The limit, and what stands in the way

The calm takes 2.9 cores, or about 200 core-seconds in those 70 s. The storm must add about 220 changes of holder, each
with 500 signatures checked (7 core-seconds in all), and eleven starts (33). So about 240 would do, and 420 are there on six
cores. We use 761, or 3.2 times the limit.

**The target of no failed save on 0.2 of a core for each server is missed.** At six cores the calm already takes half. In
the 70 s, devices sent 100,000 polls and servers 44,000, where members' saves were 23,000 writes. Every operation that
lacks ten witnesses needs a poll, and a request costs about 160 microseconds before any work is done, a quarter of that in
the kernel. Repair and history still take over a fifth while saves wait.
What is left has no single large part: signatures are 8%, sending 7% and the budget's queue 3%.

Not measured: the real size on 1,000 servers.
Adopting a whole group after two minutes still costs about 0.6 ms a file, and a holder's hourly review beside a stand-in
without shares still lists every file.

## Not kept: a slow start for repair

When servers stop being late, all their put-off repair starts at one moment, and makes them late again.
[A patch](patches/slow-start-of-repair.patch) doubles its rate every 8 s instead. With 20,000 shares on a busy machine, saves
that took over 2 s in the second ten seconds after the return fell from 139 to none. But the dark phase, which the patch
cannot touch, also improved from 326 to 124, so that pair of runs shows nothing. At the real size on six cores it gained
nothing either: 545 saves failed with it, and 99 without. Servers there never stop being late, so that is likely chance too.
