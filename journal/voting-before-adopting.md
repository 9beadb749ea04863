# Voting before adopting the group

## The problem

With four holders away, nothing can be saved until a stand-in votes, and a stand-in first adopted every file of the group.
On 15 servers in the field the first save took 16.5 s with 19,500 files in the group. With 195,000 it took 79 s, and 53
of 130 saves failed. Noticing the loss takes 5 to 7 s, and a join about eight round trips, so the limit is about 8 s.

## Options

| Option | Why not |
|---|---|
| Adopt only summaries first | 69 bytes a file is still 13 MB for each stand-in, 5 s of a source's uplink |
| Acknowledge as a bidder, and hold the slot only at the end | The four replaced holders would still be a read quorum, and could return and catch up from each other, without the new saves |
| Hold at once, and count as an emptied disk until done | Safe, but six absences and one lost disk would then lose the group: the six no longer hold slots, and their stand-ins are no sources |
| Hold at once, and count as one source together with the holder before | Chosen |

## The rules, and what the model shows without each

`model/protocol.py` has them. It searched 458,448, 191,573 and 205,506 states of three small groups, and 1,000 schedules of 21 servers.

| Without | Result |
|---|---|
| Adopting a file before answering for it | A stale read in 8 steps |
| Needing the predecessor as well as the stand-in | A stale read in 12 steps |
| Needing the stand-in as well as the predecessor | A stale read, in a scripted schedule |
| Counting the two together | The group never recovers from one lost disk |
| Waiting to see one's successor caught up before going into debt oneself | The same, when a link flaps and the two point at each other |
| Treating a debt as a restart | A stale read: a former holder answers a joiner, takes its slot back early, and is then adopted from |

The last was harmless before, since whoever held a slot had caught up. The source enforces it, by flipping a bit of its
`boot`, so joiners of 0.5.0 are safe too. But those would take a debt for a lost disk, and could begin an era for
nothing. So stand-ins vote early only under `protocol-5`. Later eras are left out, since their rules would have to be modelled for pairs too.

Liars were first argued, and [modelled later](bugs/liars-counted-as-several-sources.md): a pair adds what it knows, and never counts among the seven denials that drop a version.

That argument first had a hole. To save traffic, joiners asked stand-ins in debt only if they could not do without them, and
those sent no feed. A tester then had a save confirmed by five such stand-ins and two liars, while three honest holders missed it.
The three never heard of it, two later joiners adopted from them and the liars, and a read with seven witnesses gave the version
before. Now every stand-in in debt is asked, and tells of the files that it votes on.

## Where the rest of the time went

`python -m bench.field four-holders --servers 15 --mib 32`, with 19,500 files, on a crowded machine. The moment of the
loss against the heartbeats moves any run by up to 2 s, so the traces say more than these figures do.

| Step | First save, s | What the trace showed |
|---|---|---|
| Early votes | 12.8, 13.2, 12.5 | Stand-ins voted after 8.7 s |
| No review of the group during the join; an endorser stops probing once its heartbeat has waited 2 s | 12.6 | No measurable gain, though dozens of needless jobs no longer ran beside the awaited one |
| A version stops waiting once its follower is saved | 8.8, 9.7 | Stand-ins caught up on the newest of four versions in flight, and the device waited 3 s for the oldest |
| The same, but with a retry (195,000 files) | 11.1, 11.1, 12.2 | See below |
| No try at the whole group when saves are blocked; the awaited file is adopted while the tenure is published; no second wait for silent holders | 9.4, 11.6, 9.3, 10.5 | Stand-ins voted after 6.1 s, while the device slept |
| A save that has just heard of stand-ins does not sleep. By now rows were on disk too | 11.2, 10.1, 9.3 | Not traced |
| The same with 195,000 files, at load averages of up to 270 | 12.5, 16.4, 11.4 | Not traced |

No save failed in any run. The target of 10 s is met in only some, and never with 195,000 files.

Reporting the oldest version as saved, because its descendant was, seemed right and was a round quicker. The history
checker refused it: the call returned a version that only three servers had ever held. So the device takes its usual retry.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### A stand-in's debt

A full group has 20,000 files, and with four holders away nothing can be saved until a stand-in votes. Then, or if K cannot adopt
them all within 0.3 s, it goes into *debt*: it notes on its disk that it took the slot from A, and publishes that it holds it. When a
member asks about a file, K adopts that one from the same sources, and then answers as a witness for it. The rest follow in the background.
With over 500 files to adopt, K first waits two minutes for A, unless only four of the preferred servers hold slots or the group must [renew](../docs/design.md#generations).
If A returns with its disk while K is in debt, it takes its slot back at once and copies afterwards. As many do so together as leave seven votes.

Until K has them all, the slot's past is on two disks. K and A then count as one source together, and neither does alone. So A does not go
into debt itself until it has seen a later holder of its slot caught up. It still takes seven lost disks to lose a group.
Even while A is away, later joiners take in what K has, and K tells the other holders of the saves that it acknowledges.

Stand-ins do this in groups that have never begun a [new era](../docs/design.md#when-too-much-is-lost).
