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

