# Incomplete shares

## The problem

Until `021cdb1` a share was all or nothing, and that cost data and time.

- A server that found one rotten page of a tree dropped the whole share, to fetch it again. With 0.3% of the sectors zeroed on all
  ten servers, every share of a 64 MiB file had such a page. The servers erased them all within 45 s, though every chunk had at
  least seven sound records. A read also needed one request's 256 chunks to be whole on three servers.
- A stand-in could acknowledge a save only once it had its whole share: 141 s after four holders of a 256 MiB file vanished in the
  field, and 874 s at 2 GB.

Both go away if a copy may lack chunks and says which. `Copy.missing` is that list, whatever the cause.

## What an acknowledgement may leave out

| Option | Verdict |
|---|---|
| Whatever the write does not bring | Wrong. After a failed attempt the writer builds on its own unsaved version, which is the usual case in a storm. That version's change would be saved on as few as three servers, or on three liars |
| Whatever the write does not bring, if `header.saved` names the base | My first plan, and wrong. Without the base's root a server cannot tell what the write left out. Any reader could replay the header with no records, and the next write would be acknowledged on top of that |
| The writer sends all that changed since the last save | Needs the writer to fetch other devices' unsaved chunks, and a second form of write |
| **What a saved version has, checked against that version's root** (chosen) | The write carries the base's header for servers that may lack it. The server keeps that as a copy with every chunk missing, and the ordinary write path does the rest. For an unsaved base, repair first fetches what it changed |

By induction every chunk of a saved version was then acknowledged by seven servers when it was first saved. A save no longer brings
the *other* chunks back up to seven, as it used to by waiting. Repair does, in the order of danger.

## When an older copy may go

The old rule freed a copy below the floor as soon as any newer one was here. `model/chunks.py` breaks that in six steps: the newer copy
is incomplete. "As soon as a newer *complete* one is here" breaks in seven: the newer one is unsaved, has overwritten a chunk, and
fails. So only the saved version's own copy replaces an older one, and only once it has every chunk that the older one had.

I had not expected the third finding. A chunk can have three records and yet be unreadable for good: two servers have it under the saved
version, and the third only under another, because it once held a newer one and must refuse the saved one. Fetching now mixes versions
where their trees agree. The alternative was to let a server keep the saved version below its newest, which gives up the rule that
everything rests on.

| Search: 4 servers, quorum 3, 2 needed, 2 chunks | States | Result |
|---|---|---|
| 2 edits | 615,117 | holds |
| 2 edits, a liar | 66,603 | holds |
| 1 edit, 2 servers vanish | 75,741 | holds |
| Each of six rules left out | 175 to 3,150 | fails in 5 to 8 steps |

Filling from a server's own older copies turned out not to be needed for any promise. It only saves fetching the file again.

## Not every laggard should skip

A server that takes a change without its base serves almost nothing under the new version until it has compared hashes with a peer.
With two devices editing by turns, each write overtakes the one before at up to three servers, and different ones each time. All ten
could be in that state at once, and old chunks unreadable for as long as the edits go on. This was reasoned, not measured. Little is
gained there anyway, since seven servers have the base. So a server that has stored a write to the file in the last 2 s waits for
the base, as before. If all ten do end up with only changes, no server knows more than the hashes beside its own paths. The
comparison then goes down one level at a time in place of five.

## One way to fill

Rot had its own refill, and a rebuild was staged whole and committed once. Now a version's first copy is made quickly, and one loop fills
whatever any copy lacks. Records are matched to a copy by hash, not by version.

- At first a fetched portion was used whole or not at all. An edit into a portion then cost all of it: 5.09 MB for a 4 MiB file where
  4.63 is allowed, and a small busy file would never have finished. Portions are now cut at the edit.
- At first a waiting write interrupted the fill between portions. A portion can wait minutes for its turn, so the newest version is now
  fetched beside the fill.
- When a version was dropped by its sources halfway, two shares of each portion in flight were fetched for nothing (5.29 MB). After any
  failure the sources are now asked again before more records are.
- Random schedules found four faults. A subtree was taken from an older copy above that copy's own root, where the store has no hashes.
  A hole was put together from another version's records, and its version then condemned as miscoded. A server that was cut off searched
  again for every hash that it could not get. Another spent 40 s comparing copies of versions that everyone else had dropped.
- An empty copy at first skipped the quota. An owner can sign that any version is saved, so that was room without limit.

A copy lists at most 2,048 spans, since the list is logged with every change. Rot may take half of them, and the rest is found again.

## Measured

| | `021cdb1` | Now |
|---|---|---|
| Next save after four holders vanish, 256 MiB, in the field | 141 s | 10.9 s |
| The same at 2 GB | 874 s (loopback, repair limited to 20 Mbit/s) | 13.1 s |
| 0.3% of all sectors spoilt on ten servers | the 64 MiB file is gone | nothing lost, up to 6% |
| A rebuild of 256 MiB | 1.091× | 1.091× |

In the simulator with home lines, the stand-ins got their votes after 7.5 to 10.7 s, and the save followed 0.8 to 2.9 s later, at 4 MiB
as at 200 MiB. So what is left is the time to notice that the holders are gone.

At 10% the large file was at first lost in every run, where chance allows 0.06 chunks. Two faults multiplied the damage:

- A segment that lost its stored leaves and one record could prove none of its other records. A peer's hashes now prove them.
- A change that was lost from both mirrors of the log left all later ones with nothing under them, and the older copy was freed. It now
  stays, and the server mends itself as if it had missed that edit.

One multiplier is left. A map that loses the same sector of both mirrors costs its server 32 MiB of the file. The records are still on the
disk, but nothing says where. That shows only from about 10%, where one run of three lost a file. I did not trace that loss to a map.

## Decoding once

Not built; [the model](after-the-storm.md#decoding-once) has figures. When 15% of the servers go, a group loses 1.5 shares on average. Separate rebuilds move 4.5 share sizes, and one stand-in
that decodes for the others would move 3.1. But a file with six shares needs one rebuild to reach seven either way, and the stand-ins
would have to work on the same file at the same time, which the order of repair avoids on purpose. [placement.md](placement.md) meets both
targets without it.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Reading and mending

A server's *copy* is its share of one version. Every record in it has been validated, but it need not have them all: it lists
the spans of chunks that it is *missing*. It serves the rest as usual, and a refusal says which chunks it lacks. A reader
that finds no three servers with all of a range cuts the range at those places. If that is not enough, it takes each chunk
under whichever version a server has it (`peers/any_version.py`). A file is therefore lost only where one chunk
has fewer than three sound records, and then only that chunk is: the rest can be read, edited and repaired. A record counts as sound
only if its server can find it: one that loses the same sector in every mirror of a [map](../docs/design.md#the-store) fetches up to 32 MiB again.

**Damage.** Records are validated whenever they are read. One that fails is listed as missing and fetched again. Nothing else is
fetched or freed. A record whose stored hashes have rotted cannot be proved either. If too few others have such a chunk, the
server gets just the hashes from one of them, and keeps each of its own records that matches.

### A holder that lacks a write's base

A holder that has missed an edit takes the next one in the same way. It then compares hashes with another server, takes
what is unchanged from its older copy, and fetches the edit that it missed. For those few round trips it cannot serve the
unchanged chunks. So if it has stored another write to the file in the last 2 s, it waits for the base instead, which is most
likely only late.

A write on an unsaved base waits 5 s for repair to fetch that. It is then refused, but kept in memory for two minutes and stored when the base comes, so that one fetch
makes the holder current. If the base does not fit, the write is refused as `disk-full`.
A write that keeps nothing of its base waits for it all the same, since a server that has taken a failing save can start no copy beneath it (`python -m model.wearing`).
It goes ahead without the base on a witness that has no doubts, or once repair has heard seven holders and can get no more.

## A write whose base is missing, as of 0.8.0

A server that lacks a write's base answers at once if the base is saved. Otherwise it first fetches what the base changed.
One that has yet to catch up on the file does so even for a write that replaces the whole content, unless repair finds that the base is rotten, is on too few servers or does not fit.

A writer may also ask that its version be refused rather than displace another of the same number.

## Four rules, as of 0.8.0

`python -m model.chunks` shows that each is needed.

| Rule | What would happen without it |
|---|---|
| A share may lack only chunks that it has in common with a saved version. If the base is not saved, the server first fetches what the base changed | A failed edit on three servers would become part of a save, with only three shares |
| What a write leaves out is checked against the base's signed root | Any reader could have a version listed without its change |
| An older share is freed only when the newer one has every chunk that it had | A holder that missed one edit would give up all the chunks that it had acknowledged |
| A chunk is fetched under whichever version a server has it | Three records under different versions could stay out of reach |
