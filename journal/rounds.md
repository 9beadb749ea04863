# Rounds that a save need not take

## The problem

One round took 111 ms in the field at the median, and two took 220 to 240. Twice the fair floor's p99 is about 265. So a save with a third
round, or with any wait between its two, is in the slowest 1%. Each save's steps come from the saver's debug log.

    python -m bench.field peak --servers 15 --rate 50 --households 30 --files 800 --seconds 60 --visits 1 --seed N --keep FILE

Of 15,017 small saves on seeds 1 to 4, 897 claimed or were overtaken. 368 of those came after a command on their *own* device, which
had taken the claim from the process that was connected.

## What was changed

Each row is a script in `tests/simulation/test_retries.py` or `tests/cluster/test_device_cache.py`.

| Cause | Now | By itself |
|---|---|---|
| An edit's fetch overtook the large write that it followed. "Not held" was taken for a rival, and the claim was dropped | It fetches from the saved version, whose chunks the cache finds again. Any other fetch that fails is repeated after the confirmation, under the same claim | No claim, and a small edit leaves before the large one is confirmed |
| A round gave up on hearing of a new holder, or one round trip after a single refusal | It waits while seven can be had without the replaced and the twice overdue (`Round.wait_for_likely`) | One write, where there was a write, a claim and a write |
| A lagging holder took a device's later versions for a rival's, granted the claim that went along, and then acknowledged nothing more | A version up to 256 numbers above the write is its writer's own | One claim and one write fewer |
| Holders that took a write before the rival came ignored its claim, which then waited for a silent holder | They are asked for it | No second claim |
| Edits behind an overtaken one went one at a time | They follow it again | In the field, the median of those saves fell from 316 to 242 ms |
| A claim's lead doubled with its first loss | From its third | See below |
| A command had taken the claim of a mount on its device | After a pause the mount looks in the device folder, and takes the claim, chunks and floor that the command has left | Saves that claim or are overtaken: 897 to 579, nearly all by this. It costs one query in a save that follows a pause |

In a simulated mixed load of 3,415 saves, leaving out the fourth, fifth or sixth alone did not move the p99 (324 to 327 ms). They are rare there.

A new device now asks six holders for an edit's chunks, so that any seven grants bring three. Its p99 did not move.

## A busy file

Eight simulated devices append to one file at random, with a holder away. Of 240 saves:

| Mean pause of each | With a third round, before | After | p95 in ms, before; after |
|---|---|---|---|
| 2 s | 41 | 6 | 267; 240 |
| 0.7 s | 55 | 5 | 414; 301 |
| 0.3 s | 13 | 4 | 460; 453 |

Numbers follow the clock, so claims queue in the order in which they began. One that leads by twice as much is granted at once, and
all that begin in the next round trip are below it. They lose, and double theirs. No lead at all for the first losses was as good (1 and 2 in the first two rows), but
a distant device would lose three times where it now does not, and devices of release 0.3.0 would always be ahead.

## The result

Each seed ran on its own 8-core machine, one build after another. Median; p99 in ms, pooled. The floor was 100; 133 to 135, and once 149.

| | 0.3.0 | Before (`9c16a7f`) | After (`d40b30f`) | With `--claims-ahead 1` |
|---|---|---|---|---|
| Small saves | 116; 304 | 113; 289 | 112; 276 | 112; 279 |
| Their p99 on each seed | 306, 326, 311, 272 | 275, 327, 285, 273 | 265, 295, 286, 248 | 278, 292, 312, 248 |
| Those that claim or are overtaken | 899 | 897 | 579 | 529 |
| On files with two writers | 127; 449 | 123; 380 | 122; 357 | 121; 370 |
| Appends in a spell | 122; 436 | 110; 448 | 115; 372 | 118; 374 |
| A new device's first save | 254; 399 | 249; 384 | 245; 381 | 252; 418 |

So the median is 1.12 times the floor's, and the p99 2.08. The last two builds have other changes too, to the uplink among them.
Claiming ahead in the sittings that begin with a read spares 50 claims, and does not show in the p99.

Repeats of one build differ by 10 to 20 ms, which is as much as the gain. An earlier set gave 317 before, and 273 with only the first five changes. In
four runs on starved hosts, 4 to 30% of the field's packets were late, and the p99 was 796 and 957 for 0.3.0, and 924 and 6,439 for builds in between.

## What remains

The slowest 1%, which is 150 saves:

| | Before | After |
|---|---|---|
| A rival's save was under way at the same moment: its claim and write come first | 68 | 62 |
| Behind or beside the household's own large save | 38 | 31 |
| A handover less than a second after the device's last save, when a write may carry no claim | 17 | 13 |
| Any other handover, or a plain claim, with a slow round | 20 | 32 |
| A handover at a place that had to be fetched first: three rounds | 4 | 2 |
| No claim and no rival | 3 | 10 |

Saves in one round have a p99 of 170 to 186 ms, or 1.3 to 1.4 times the floor's. So have appends through a spell, until another process saves: 29 of 503 met
one, and those are the spell's p99. A new device's first save is two rounds and about 25 ms of starting.

Not built: a claim that goes along with a *fetch*, for the fifth row, which needs a new message and would gain a few milliseconds.
Granting without a sync is in [half-the-work.md](half-the-work.md).

## Wrong guesses

- **That the retries with no rival were the tail.** With this load they were a handful of saves in 15,000. Rivals were, and most were the device's own commands.
- **That halving the handovers would halve the tail.** The ones that went were the quick ones. The p99 is the upper quartile of what has two rounds.
- **That a claim is all that a command leaves.** Without its floor, the second edit under that claim passed for a twin of the command's version, and 14 saves
  of a run paused. The same could happen in 0.3.0 to a process that had only read the file before.
- **That a claim should be repeated as soon as it has lost.** By itself that made the doubled leads far worse: 70 of 120 saves took a third round in the script for a busy file, and 7 once the lead stayed.
