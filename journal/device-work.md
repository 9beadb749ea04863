# What a save waits for, and what the device does for it

## The problem

In the field, 0.2.0's small saves took 116 ms at the median and 390 to 510 at p99, against a floor of 72 and 126. A save made 1,458 Python calls
on the device, and a new device received 38 kB for its first.

`python -m bench.rounds` runs the field's load in the simulator and names what each save waited for. It repeats exactly, which the field on a
shared machine does not. Field figures here are from `peak --servers 15 --rate 30 --households 16 --files 500 --seconds 60` on a shared machine.

## Rounds

0.2.0 in the field, seed 1, 2,229 saves. The floor was 88 and 110 ms.

| A save waited for | Share | Median; p99 in ms |
|---|---|---|
| A write | 70% | 93; 186 |
| A claim, and a write | 14% | 190; 266 |
| A fetch, and a write | 11% | 149; 230 |
| A write in vain that carried a claim, and a write | 2% | 193; 269 |
| An earlier edit | 1.6% | 181; 451 |
| Three rounds or more | 1% | 243 to 497 |

Of the slowest 32, seven had claimed twice, seven had waited behind an earlier edit, and seven were one write of 275 to 412 ms. A lost TCP
packet would explain those last, and they are the difference from a bare round: the one-round median was only 5 ms above the floor's. An
edit of 4 to 8 kB costs 12 ms more, on the uplink.

## Guesses

1,357 saves in the simulator, before the lines were dealt as in the field.

| | Saves of one round | Of three or more | Fetched for each save |
|---|---|---|---|
| Both guesses | 942 | 8 | 8.1 kB |
| No claim on reading | 954 | 6 | 8.1 kB |
| Nor fetching an edit's neighbours | 789 | 12 | 2.5 kB |

**Claiming on a read lost**, and was removed. A reader's claim took the writer's standing claim. Worse, it often reached only a few holders, and then the claim that rode
with the writer's next version was answered by only those few, which is where most double claims came from.

**Fetching the neighbours won**, against the review's guess: it takes one save in eight from two rounds to one. It stays, but the device-wide habit that
governed it gave way to a count of jumps for each open file.

## Waiting behind an earlier edit

The slowest had waited for a save of 100 to 400 kB to be confirmed, since only saves of up to 72 KiB could be followed. Now any single-message save can be. An edit that is
queued behind a first claim also looks for its chunk meanwhile.

## The view

All ten holders sent a new device the same 2.3 kB. Asking one would make that one's delay the save's. Three are asked, and the others' reports wait until a view with
their stamp has come. A new device's first append now receives 21.5 kB, where it received 37.2.

The first try asked the three nearest, and asked the rest again once four had answered. Its test passed, and a count of bytes showed no gain: those three also read chunks, so four others
nearly always came first. The test had made the others slow.

## What is left

- A quarter of saves take two rounds, and the p99 lies among them. Only edits that need no fetch and no claim would change that.
- A fetch, a write in vain and a write make three rounds for 0.4% of saves, each after a real rival. Sending the conditional claim with the fetch would make that two. It needs a
  new kind of request, for an estimated 10 ms of the p99, and was not built.
- A paused save's calls fell from 1,466 to 1,260 when the claim that rides along became the same for every holder. With the new transport they are 1,477, of which `net/` has 677, `peers/` 344 and
  `client/` 266. By sampling, `net/` and the event loop take 60% of the processor time, and `client/write/` 6%. The work is in the number of messages: ten writes, ten notices and their replies.
- Downloads had slowed because TLS took a Python step for each 16 KiB. Fetching and decoding cost what they had in 0.1.0. With the new transport 805 MB take 2.3 to 2.6 s of the device's
  processor, against 2.2 to 2.3 for 0.1.0, and 2.9 to 3.1 before.
