# Never older data: seven denials, and reads that stay

## The problem

Release 1 passed over a signed version once four witnesses denied it and the rest were 3 s late. Four is the right number
among honest servers. But two liars that acknowledge without storing, with three honest holders that missed the save, make
five denials of a confirmed version. A second device then built on the version before, and dropped a confirmed edit for good.
It had seen the newer signed header, and chose to ignore it.

Separately, 148 of 46,420 ledger reads under faults showed entries that were later dropped. A reader returned any version
with three shares, saved or not.

## Options for passing over

| Rule | Safe with | Cost |
|---|---|---|
| Four denials when the rest are late (release 1) | No liars | None |
| Seven denials, always (chosen) | Three liars | Below |
| Seven denials, or the writer's signed word that it gave up | Three liars | A fourth kind of statement. It helps only when the writer is alive, and then it can pass over its own attempt without telling anyone. So that much was built, and no statement |

`python -m tests.simulation.interrupted`: a write reaches some holders and its writer dies, while others are away. Seconds
until a read succeeds. Ten servers and 24 gave the same.

| Holders reached | None away | 1 | 2 | 3 |
|---|---|---|---|---|
| 1 | 0 | 0 | 0 | until one is back |
| 2 | 0 | 0 | until one is back | until one is back |
| 3 | 0 | 3.5 to 3.9 | 3.9 | 4.3 |
| 4 | 3.0 | 3.0 | 3.0 | 3.0 |

With 4% of servers away, two or more of the other eight are away for 3.8% of files, and three or more of nine for 0.4%. If a
cut is as likely after any of the ten messages, 0.4% of writes that are cut off hide their file, until an absent holder returns
or is revoked. A killed process does not cut a small write off, because the kernel has all ten messages within 200 µs. It takes
a lost line or a closed lid within the 10 to 20 ms in which they leave.

A wrong guess: I expected stand-ins to end the wait on a larger grid. They cannot. A stand-in that denied what its predecessor may have
acknowledged would turn five denials into seven.

## Options for a read that stays

**Return the last settled version.** Wrong: the newer one may be saved, and only the notice missing.

**Ask again from the start until the newest version is settled.** On a busy file there is always a newer one on its way.

**Fix the lower bound by the first answers, and take any settled version at or above it** (chosen). Later answers add
acknowledgements and notices but no denials. The next header names the one before as saved, so the second round ends it.

Seven denials made the fallback simple. A version that four witnesses know cannot be passed over by any later claimant. So
when seven acknowledgements never come (full disks, or a dead claimant's promise in the way), four are enough after 3 s. Recording
at each server that it got a version only *after* a higher claim would decide that last case too. It would have to be cleared at every
join, and covers only two devices that both stop within a round trip. It was not built.

## The notice

It used to wait 3 s, in the hope that the next header would make it needless. It now leaves before the call returns, at most one in
20 ms for each file. That is ten more small messages for each save. It would also have been ten more syncs, so the store
logs it without one.

## The clock

A device kept the difference between the highest number seen and its own clock, and added it to the clock. When the clock then
stepped from 1970 to today, the step was added too. Now the highest number seen ages by the monotonic clock, and the time of day is
only ever a candidate in a maximum.

## A test that had to change

`test_a_writer_stops_building_on_a_version_that_the_other_servers_cannot_get` had a version on five servers, three of them rotten, and
expected a writer to pass it over. That is exactly a save with two liars. It now expects "unavailable", and that `replace` ends it.

## Slow is not gone

The rule that four witnesses are enough after 3 s was meant for two devices that had both stopped. With 30 servers and all devices on 8 cores, the field's checker found
reads that showed an append which was then dropped, in 4 runs of 16. The first guess was reads with six witnesses, since overloaded holders refuse. But every such read had taken over 3 s.
The rival had not stopped. Its claim and its write took that long. 0.2.0 has the same rule, and probably hid it by failing such operations early.

| Rule | Runs with a read that did not stay |
|---|---|
| Four witnesses after 3 s | 4 of 16 |
| While a claim or version has newly appeared, a holder is overloaded, or the holders are slow: ask again, and return it only at the timeout | 3 of 16, on busier hosts. Two of them were reads of 12 and 22 s |
| The same, but say "unavailable" at the timeout. Chosen | 0 of 12, on 7 cores |

The price is that one liar can plead overload, and keep such a version unreadable until the next save. Judging slowness by the time above the least round trip would spare very slow lines,
but a new device has no quick sample to compare with. The case is narrowed and not decided: a rival that sleeps for 3 s on a calm grid can still wake and win.

The first form of that rule also applied with four holders down, and to `watch`. An independent reading showed that it made a confirmed save unreadable on a slow line if its notice was lost. It now
applies only where seven are in reach, or four are overloaded. With that, none of 22 runs had such a read. But more saves failed in them than in the first 16: 13% in the middle run, where
there had been almost none. The hosts were busier, and the reads that ask again also add load. The two were not told apart.

## In time or late

Both prices came due. With ten honest servers, one device asleep in mid-save and another dead in mid-append, `get` showed a line after its 3 s
that vanished when the sleeper woke. And one server that falsely pleaded overload made such a version unreadable. Repair makes it worse: it
spreads a version that three hold to all ten, after which the holders look just as they would after a save whose notice was lost.

| Option | Outcome |
|---|---|
| Wait longer, or read more signs of slowness | Still a guess. A lid can stay closed for a week |
| The reader finishes the save, as in Paxos | It has no key to claim or sign with |
| Holders refuse the sleeper's version once the other has been shown | Eight must refuse even to store it, or the next writer builds on it. Readers could then stop writers |
| Mark each copy as it arrives | It touches the write's path, repair and joining, and says nothing of a version known only by its header |
| At each grant, record the versions that the holder knew. Chosen | It touches only claims. Whatever is not on the list came late, by whichever way |

The record names the holder's tenure, and is void in another, because a stand-in may have acknowledged the version meanwhile. The
view's stamp, which receipts use, would not do: every restart of any holder changes it. Nothing has to be cleared at a join, as I had thought above.

`tests/protocol/test_staying_model.py` runs `accept.py` and `reading.py` on every multiset of ten holders' histories. Without the record it finds
a version that is shown and dropped, and with it none. Ten holders always decide, and three liars cannot make a read pass over a save.

Three things that the proposal did not foresee:

- A holder that has no record (a new tenure, a lost disk, 0.3.0) is a third kind. Counting it as late could return an older version. Counting it
  as neither leaves a file unreadable with all ten up. It counts as in time, but only after 3 s.
- A writer gave up its own unconfirmed version on four denials among the first seven answers, while a reader could have found four in time among the ten.
  It now waits for the rest. With those out of its reach it must still give up, or three absent holders would block it.
- Writers still build on a late version, which spares an overtaken writer a second upload. A reader that passes it over would then name
  the wrong version in `if_version` for ever. So an edit that fails on an unconfirmed base saves that base first.

Four in time are taken at once only where seven cannot be had, since seven also outvote liars, lost disks and a twin that is yet to be signed.

A read also used to settle for six answers as soon as the seventh holder's dial had failed once, and then took any version with three shares. It now asks
the missing holders again after 50 ms, which is what a read with four or more holders down pays, and goes on asking for 3 s if the version is undecided.
At first it always did. Four servers of which three had a save, without its notice, then took 3 s to read where they had taken none. So it stops early if no rival has claimed
and both dials were real. A link that was already down may pause for a second between dials, and proves nothing by failing.

## A doubt is not knowledge

One random schedule in some 8,000 then showed an edit that was dropped (seed 130972 at `c112217`). It was on three holders when the power failed
everywhere. The other seven caught up before all had answered, so each adopted a doubt, and a reader counted ten that knew it in time. Fifty milliseconds
later the doubts were refuted and forgotten, and the next writer got seven denials. I first suspected replies that had left before their sync, which was wrong.

The rule "four knew it in time" had assumed that a holder never forgets. Counting only shares would have left such a file unreadable until the doubts were
refuted. So a holder now reports each doubt that its slot has never had a share of, which is the very answer that refutes one. A stand-in's doubt
counts only after the wait of 3 s, and only if its latest answer still has it.

At first it reported them in the list of late versions, and that could lose a confirmed edit. Repair takes a twin that seven got late as lost for good, but a holder that has only a doubt may still
acknowledge it. A script lost such a twin on six seeds of six. They now have a list of their own, which only readers use.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### What a reader does

| What the answers show of the newest version | The reader |
|---|---|
| Seven deny it, or [got it late](../docs/design.md#only-a-version-that-stays) | Goes on to the one before: this was never saved |
| It stays, and has three shares. Unless it is known to be saved, they are on three servers | Returns it |
| It has too few shares, or is not yet known to stay | Asks again, since it is usually still on its way. Then looks for spare copies |
| It has a [twin](../docs/design.md#copies-of-a-device) from a copy of its device | Takes the one that a notice names, or that the holders' votes decide for |
| Nothing more turns up | Reports the file unavailable |

Only [witnesses](../docs/design.md#membership) count: holders that have caught up since they started. A reader waits for seven, and
settles for four to six only when the others have failed twice or are 3 s late. On a grid of 14 or more it also needs all ten, or
[a poll with answers to spare](../docs/design.md#the-view): six holders that have been replaced, and three liars, would make nine. If the last holders are far, the nearest councillors are asked together with them. It never goes below a version that a signed
statement shows to be saved, or that its device has seen saved.

This rule has a price. If a writer dies when its version has reached only one or two holders, and so many others are away
that fewer than seven can deny it, the file is unavailable until enough are back or replaced. So it is if the other holders refused that version: they could be lying, and have shown it to a reader.
