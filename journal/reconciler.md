# One reconciler

## The problem

Joining and repair each compared digests and then listed what differed, in code of their own. A listing read a row from disk for
every file in a bucket, on all ten holders, so a full server that had missed ten minutes of saves took over half an hour to count again.
Most of repair's half existed only to avoid such listings: it waited for a difference to repeat, remembered the harmless ones, and kept
1,024-bit sums so that differences could be subtracted safely.

## What changed the question

Once the store kept every head in memory, a needless listing cost a few kilobytes and no seek. All the machinery for avoiding one could go.

| Option for joining | Bytes for 7,320 missed files among 222,000, by arithmetic | Verdict |
|---|---|---|
| Ask each holder what changed since a stored number, and check by digests | 4.5 MB of heads from nine, and 4.8 MB of statements | Not built. Both ends must keep numbers across restarts, and any harmless difference, old disk or lie fails the check, so it needs the next row as well |
| Hash ranges on the fly, and list each differing cell once | 2 MB of hashes, 6 MB of heads, and the same statements | Chosen. It needs no state, and is its own check |

Change numbers are used where they win outright: between comparisons, to tell the others what has changed. There they need not outlive
the process.

A digest is now the plain hash of the very list. That is what lets one source's list speak for every holder that announced the same hash.
With sums, anyone could make a false list add up, so four holders had to send each one. The stored sums are gone from the store.

## Measured

`python -m bench.field restart --servers 10`: 222,000 shares on each server, 33 saves and 33 reads a second, a hard disk and a 100/20 line.
The machine was shared with other work.

| | Release 0.1.0 | Now |
|---|---|---|
| Counts again after | Not within the 60 s watched | 16.6 s, including its start |
| The others' save p99 in the first 20 s, against calm | Already 6.1 s in the calm; 12.8 s over the minute after | 456 ms against 357 |
| Received meanwhile, including members' requests | | 22 MB |

## Decisions within it

- **The feed goes to all nine holders.** Three would do for honest ones, but choosing them needed rules for absent partners, for how far back a
  new partner starts, and for who keeps the counts. Nine cost 3% of a 5 Mbit/s uplink, and each is told at a moment of its own.
- **The hash of what a server knows leaves out which shares it holds.** Otherwise every holder would fetch a waiting stand-in's 19,500 states
  at each restart. For an unsaved version it matters who has which share, so those states are fetched from everyone.
- **A group's spare copies are asked for file by file,** with the request that `tenfold repair` already used. That removed the second kind.
- **Freeing.** Two random chunks miss one rotten chunk in a thousand 998 times in 1,000. Fetching the whole share would double a hand-over's
  traffic, and a keyed hash works only between equal versions. No proof binds a liar afterwards anyway. So the successor reads its own copy back,
  which catches every honest fault for no traffic.

## Votes and bytes

`python -m bench.field storm --servers 15 --rate 50 --households 20 --files 750`, on a quiet machine with 8 cores. Three servers vanish, and no
operation failed in any run.

| p99 in ms | Calm | First 20 s | From 20 s on | As some return |
|---|---|---|---|---|
| Saves, release 0.1.0 | 573 | 1,807 | 2,164 | 971 |
| Saves | 331 | 958 | 415 | 298 |
| Saves, `--seed 2 --shares 20000` | 286 | 2,391 | 338 | 495 |
| Reads, release 0.1.0 | 206 | 912 | 1,406 | 506 |
| Reads | 155 | 560 | 263 | 340 |
| Reads, `--seed 2 --shares 20000` | 154 | 581 | 258 | 265 |

With two holders away a save needs seven of eight, and with three, all seven. In a simulated storm on home lines (30 servers, five paused, 40
saves a second), the save p99 was 261 ms in the calm and 268 ms from 20 s on; with another seed, 120 and 127 ms.

One of 13 simulated servers was switched off for 25 minutes, while 25 small edits were made to 20 files of 1 MiB. Release 0.1.0 moved 301% of
its shares' bytes for it. Now 1.5% move, and a night would add only its further edits. In the field (`night --servers 14 --households 3
--files 300 --minutes 17`) it was 333% and 9.7%, which misses the 5%: there about 500 saves went to only 24 MB of shares, and the server must fetch
what it missed. At the real size a night's saves are about 0.4% of a server's shares, by arithmetic.

The time to replace four holders of an empty group, in the simulator, and what was cut:

| Step | Before | After |
|---|---|---|
| Noticing | 7.2 s | 5.2 s |
| The poll, waiting for stragglers | 1.1 s | 1.1 s |
| Endorsers each probe the silent holder | 2.1 s | None, for those that have missed its heartbeats |
| Bid, adoption and publication | 2.4 s | 2.4 s |

With 19,500 files in the group, adoption is bound by the processor. It first checked every signature twice. Checking them once, in threads
(`2d2c557`), looked like a free gain, but a stand-in then used 9.5 s of processor time against 6.7 s on the event loop, because every signature
passes the interpreter's lock to and fro. Signatures are 2.4 s of what is left, so checking a batch in one native call is the next step.

`python -m bench.field four-holders --servers 16`, with a file of 256 MiB among 19,500 others: the next save was confirmed after 16.8 s and
13.0 s with two seeds, against 270 s for release 0.1.0. The target of 15 s is missed in the first.

## Wrong guesses

- That the holders should compare with a newcomer. Each of nine then listed its whole table over its uplink, just when saves needed it.
- That a server which lacks something always has a peer whose state differs. One that loses a copy to rot, or frees a spare, differs from
  nobody's feed. It now follows its own changes too.
- That a first review could simply wait 20 s for the join. A holder that cannot join, for want of a quorum, must still repair at once.

## Left

A stand-in keeps the headers that it adopted after it has handed its slot back. That makes the next absence cheap, but a server can come to hold
heads for all 21 councils in ten that it sits on, which is twice a full server's memory for them.

Servers that return to one group take their slots back one at a time, each after copying. While one with an empty disk copies, the others wait,
and their stand-ins stay empty. Handing a slot back at once, when its stand-in has next to nothing, would cure that.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Summaries

A full server holds 222,000 shares on one hard disk, so it cannot look at each to learn which saves it missed. It keeps a
37-byte *summary* of every file in memory: a hash of the versions and the claim that it knows of, and the number of the newest
version that it holds whole. Holders exchange summaries in two ways, and neither reads or syncs a disk. The code is in
`server/compare/`.

### The feed

Every change to a file gets the store's next change number. About every 5 s a server sends each fellow holder the summaries that
have changed since the last number which that holder took. A busy server with many fellows tells two a second, in turn, since a holder
needs to hear from only one of the seven that have a save.

A change costs 69 bytes to each of nine holders, which at the peak is about 3% of a 5 Mbit/s uplink. An idle grid sends
nothing. A server also acts on its own discoveries: a write that builds on a version that it lacks, a notice that names one,
or rot.

### The comparison

A feed says nothing of the time before a server started, and a liar can leave things out of it. So a server compares a whole
group with its holders when it joins, when it starts, and every hour.

1. It cuts the group into ranges of up to 3,072 files, and each range into 64 cells.
2. Every holder sends a hash of each cell's summaries, or a few bytes if the whole range is the same. It keeps those hashes, and renews only the cells that have changed.
3. For each hash that differs from its own, it fetches that cell's list from one holder, the one that should be quickest.
   A list that matches the hash speaks for every holder that sent that hash. If it does not match, each is asked for its own.

A stand-in that has yet to copy its shares differs from a holder in every file. A joining server that meets this asks again, for hashes that leave the shares out.

| Who compares | What it does with the differences |
|---|---|
| A server that joins | Fetches the signed statements in the same way, once each, checks them, and [adopts](../docs/design.md#replacing-a-lost-holder) them |
| A holder | Queues the files that it lacks, by how many shares they have. After a start it also tells the others what they lack. Only the hourly comparison includes holders that have next to nothing |
| A server that is to take a slot in a planned move | Fetches every share first |
| A server with shares to free | Finds those that their new holder has. If they are few, it lists only those |

A holder that stays silent for 2 s, restarts or sends nonsense is left out of the rest of that comparison. A join goes on if
enough are left. Otherwise the comparison is tried again later.
