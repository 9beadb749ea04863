# Polling with a round, not after it

**Problem.** Seven witnesses may be six replaced holders and a liar. So 0.5.0 waited after its notice for the last three holders, and then polled the council.
In the field four saves in five waited for both: 56 ms and 87 at the median, where the notice took 97. Reads waited up to 500 ms for an eighth holder.

**The limit** is two synced rounds to the seventh holder. The check needs 14 of 21 councillors, and holders count. Those other councillors have no sync to do,
and the nearest five of eleven are nearly always nearer than the seventh of ten. So the check should cost nothing if it runs beside a round.

## When the poll may leave

`model/early_polls.py` lists the orders in which a call begins, its request arrives, a joiner takes over and the call returns.

| The poll leaves | Orders that a poll after the notice forbids | In the simulator |
|---|---|---|
| Before the call, as a lease would | A joiner takes over, and a later save is confirmed and lost | Not built |
| With the write | The call begins, a joiner takes over, and only then the write arrives | A device that sleeps with its write unsent is told that a lost edit is saved |
| With the write, and answers expire after 2 s | The same, if the clock hides the pause | A resumed virtual machine is told so. `patches/poll-with-the-write.patch` |
| **With the notice** | None | "Outcome unknown", as in 0.5.0 |
| With the notice, and the answers to the write are added to it | As with the write | A confirmed save is lost: see below |
| With the notice, and two answers to spare | Two | Not built |

We expected the notice's poll to cost time, since it has one round to finish in and not two. It hardly does. Often all ten have answered the write by then, and no poll is needed.

A claim has no second round, so its poll leaves with it. Members can observe no new order there, but the window in which a joiner with a lying source misses the claim would last as long as a sleep.
So a round that has taken over 2 s, by the time of day, needs the ordinary poll. If a machine's clock hides its pause, it can still send a write under such a claim. That write is not confirmed, and is what a standing claim can send too.
A read needs no clock: any answer from after the call's start will do.

## Whom it asks

Nobody, if the holders that it needs should answer within 1.15 times the seventh's round trip, as on a LAN. Otherwise as many of the nearest councillors as it lacks, and one more.
If they are late, it asks the rest. Any news of a view leaves the matter to the ordinary poll.

## Gain, by itself

`bench.rounds --servers 30 --mix new --loss 0 --files 200 --seconds 50`, which is simulated, with one server hung. Median / p99 in ms.

| | Seed 1 | Seed 2 | Seed 3 | Polls for each save and read, seed 1 |
|---|---|---|---|---|
| Saves before | 408 / 712 | 265 / 519 | 278 / 498 | 14.9 |
| **With the notice** | 256 / 394 | 199 / 321 | 192 / 344 | 8.3 |
| With the write | 239 / 373 | 199 / 321 | 192 / 344 | 12.0 |
| A new device's saves, before; now | 687; 367 | 481; 307 | 490; 297 | |
| Reads before; now | 251 / 252; 113 / 195 | 110 / 111; the same | 91 / 96; the same | |

On real processes, `bench.field.pool --servers 30`, with this change alone and the two commits in turn, seeds 41 to 43 pooled. No operation failed.

| Mix | Floor | Saves before | After | Reads' p99 in floors, before; after | Starved runs, before; after |
|---|---|---|---|---|---|
| New files | 77 / 127 | 282 / 688 | 209 / 650 | 2.0; 2.1 | 2; 1 |
| Aged files | 87 / 130 | 303 / 966 | 228 / 820 | 2.5; 3.0 | 2; 1 |
| New files, seed 41 alone | 75 / 120 | 270 / 660, starved | 189 / 358 | 2.2; 1.3 | 1; 0 |

Two such fields side by side were too much for 32 cores, so the pooled p99s show the starved runs more than the change. Only the medians' gain of a quarter is firm.

The cost is in reads: where the eighth holder is far, one now sends up to six more small packets.

## What went wrong first

- **The first version could lose a confirmed save,** and the figures above are from it. It added the write's acknowledgements to the poll. We believed that 0.5.0 did so too, and built that belief into the model's baseline, so the model saw nothing new.
  An independent trial found it. A write reaches one honest holder, and its device sleeps. Four holders and five councillors are cut off, stand-ins join through three liars, and another device saves. The sleeper wakes, and the old acknowledgement makes the thirteenth answer of 20.
  Acknowledgements now count only toward all ten, which takes up to three more councillors. The simulated saves then took 239 / 377, 199 / 321 and 192 / 338 ms, on a later commit. The corrected model showed the same order in 0.5.0 itself, on 11 or 12 servers with three liars, and this closes that too.
- Holders that had never answered counted as near, so a new device's notice asked nobody and then waited. That cost 60 to 80 ms, which we first blamed on polling with the notice.
- A councillor sent a new device its whole view, 2.5 kB, which is more than it may send an unproved address. A first request now asks only for the view's mark.
