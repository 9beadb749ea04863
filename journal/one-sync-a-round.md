# One sync for each round, and the log on flash

## The problem

Since [0.7.0](bugs/power-cut-hid-a-lost-save.md) a holder synced a notice in its log, and then the count of its changes in the key folder. The field benchmark kept key folders in memory, which hid the second sync.
With them on the data's hard disk, a trace showed a save at 260 / 508 ms in place of 214 / 412, and a notice spending 55 ms in the server in place of 20. Of nineteen trial changes, only a log on flash had moved the median, to 191 ms.

The wait for the key folder also went through a lock, which lets one waiter go in each turn of the event loop. In a storm, turns were so long that servers on RAM disks called their disks hung.

## What the second sync is for

After a power cut, either folder may have gone back: it was restored from a backup, or its disk ignored syncs. The server must then still have each notice that it confirmed, or know that it has forgotten.

If a folder goes back to an instant after the other folder's last sync, the two look exactly as after a power cut at that instant. So **both folders must be synced between a notice's arrival and its confirmation.**
No design with a single sync of a single folder keeps the guarantee. What can go is the order.

| Option | Outcome |
|---|---|
| Keep the notice only in the key folder, and apply it to the log later | An earlier trial, which saved a server 15% of its time. A power cut and a restored key folder lose the notice unseen: the fault `log` in the model |
| Sync the key folder between the two rounds, and only the log for the notice | The same hole, for a restored data folder. 0.7.0's first fix had it by accident |
| Sync both at once, with a count that includes the notice | A power cut between the two makes a sound disk look old: the fault `lag` |
| The same, and treat a disk that is behind by one frame as torn | Safe, by argument. But a busy server is in that state for much of its time, so after a power cut everywhere too few could vouch |
| **Sync both at once. The note counts what was on disk, and carries the notices that were not** | Chosen |

`model/two_disks.py` finds no fault in 50,617 states with the log in the data folder, and 37,040 with it in the key folder. It finds all ten planted ones.
I had not foreseen one of its rules: a start must sync the notices that it has replayed before it writes another note.

**On one drive, two syncs side by side are still two in a row.** So there the note is handed to the drive without a flush, the log's sync flushes both, and the note's own sync then finds nothing to do.
That last call stays, since it is what makes this right on any file system. It costs a seek more than a lone sync of the log. A note alone would have cost that seek too, and another on the way back.

A notice still waits for two syncs in a row if its version is not yet on disk, as on a holder that lags or under several versions in flight. Carrying the header too would end that, but would let a share be lost unseen.

## The log on flash

The key folder was the witness of a log that had gone back. With the log in it, the data folder must be, and so it gets a note too. That leaves one sync of the hard disk in each save, where there were two or three.

| Choice | Why |
|---|---|
| The log lies in the key folder or the data folder, and nowhere else | A third folder can fail to mount, and its path can be forgotten. A volunteer with other flash can put the key folder there |
| It moves back at every clean stop | Backups, moves to another disk and losing the system's disk then need no new rules |
| A move is one checkpoint, and copies nothing | The catalog's commit switches logs atomically |
| Each such log has a random name | A server that is started on an empty folder would otherwise overwrite the log that its real folder needs on returning |
| The name starts with the server's key | After a power cut, two servers of one machine may get each other's disks. Each would have taken the other's folder for damaged before seeing whose it was |
| The key folder keeps its own note | I had dropped it. But a stopped copy of the data folder has a log of its own, and would pass for current |
| The manifests say format 6 while the log is away | [Release 0.7.0 took such a folder for damaged](bugs/holes-with-the-log-apart.md) |
| The data folder's note names frames | My first version compared change numbers. A checkpoint records a number that is ahead of what it holds, which would have hidden the loss of the frames in between |

**The cost.** A crash together with the loss of the system's disk now loses up to a minute of that server's shares, and it catches up as after a lost disk. A volunteer who lost that disk had to join again with a new data folder anyway.
A failed sync there now stops the server, as one in the data folder does.

`server join` times sixteen syncs, and asks Linux for the drives under both folders. Timing cannot tell an SD card from an SSD, so a card, anything removable and anything that Linux does not describe are passed over.
A data disk counts as flash only if it says so and is quick, since a hard disk whose cache ignores syncs is quick too. That was tested on made-up device trees and on loop devices, and on no real card.

## A log at full size

A log that grows makes a save wait for a second sync and a journal commit. Growing it ahead in the background would hold the same arm for as long, so it is made at full size instead, if the data has a disk of its own.
The store had always kept that room free for it. A store of over 4 GB never shortened its log, so this matters mostly to new servers, and to benchmarks.

## What each change gains

`python -m bench.field.pool --servers 15 --mix aged --seconds 30 --seeds 41 42 43`, with one server hung and half of the key folders on flash. The four builds ran side by side, each on eight cores of a quiet 32-core machine.
No operation failed and no answer was wrong. Seven of the twelve runs delivered over 1% of their packets late. The floor was 97 to 99 / 132 to 134 ms. Cells are median / p99.

| Build, each adding to the last | A save, ms | Floors | Over 350 ms | The same for each seed | Hard disks busy at the peak |
|---|---|---|---|---|---|
| Before | 251 / 492 | 2.52 / 3.67 | 12.4% | 9.0, 13.4, 14.4 | 67 to 69% |
| Notes beside the log | 246 / 477 | 2.49 / 3.56 | 11.1% | 7.5, 9.6, 15.5 | 65 to 67% |
| A log at full size | 241 / 465 | 2.44 / 3.50 | 10.0% | 7.6, 7.9, 14.0 | 66 to 67% |
| The log on flash | 230 / 456 | 2.37 / 3.45 | 7.9% | 3.6, 6.8, 12.6 | 58 to 61% |

Only the last step is clearly beyond the noise at the p99 and in the share, though the median fell at every step on every seed.
I had expected more of the notes. But on servers with flash the second sync took only 1 ms, and on the others the seek to the key folder stays.

## Thirty servers, on a starved host

The same command with `--servers 30`, for 0.7.0 and for `3bbd017c`, which also has the devices' changes. The two ran side by side on sixteen cores each.
**All six runs were starved:** the host withheld 43, 127 and 30 processor seconds, against 2 to 7 above. No operation failed and no answer was wrong.

| Seed | 0.7.0: ms | Floors | Over 350 ms | `3bbd017c`: ms | Floors | Over 350 ms |
|---|---|---|---|---|---|---|
| 41 | 241 / 878 | 2.81 / 6.80 | 17.9% | 238 / 716 | 2.74 / 5.43 | 16.8% |
| 42 | 274 / 1,017 | 2.90 / 9.10 | 32.7% | 283 / 1,256 | 2.96 / 11.36 | 36.5% |
| 43 | 280 / 626 | 2.70 / 4.70 | 18.8% | 251 / 630 | 2.45 / 4.79 | 16.6% |
| Pooled | 262 / 912 | 3.01 / 6.98 | 23.6% | 257 / 1,051 | 2.90 / 8.08 | 24.0% |

**These runs miss the targets of 2.5 / 3.0 floors and half of 0.7.0's slow saves, and show no gain in the wait.** The hard disks were 48 to 55% busy, against 62 to 68%. Reads' p99 was worse on every seed: 4.12 floors against 2.58, pooled.
Starvation may not be the whole cause, and two guesses are untested. A log on flash is synced on the event loop, which then stands still whenever that disk stalls.
And servers that are late now tell devices to hold back: 52% of the slowest saves had queued on their device, against 34%. On a quiet host, [a later build beat 0.7.0](where-the-time-goes.md#the-field-with-080) in saves and reads on every seed. That leaves both guesses open.

## Processor time

Ten servers of each build took the same saves at the same time, on a loaded machine with a virtual disk. These are a server's µs for a save, in each run.

| Build | At 33 saves a second | Saturated |
|---|---|---|
| 0.7.0 | 2,622; 2,490; 2,342 | 1,309; 1,333 |
| With notes, and all else that 0.8.0 had by then | 2,672; 2,523; 2,596 | 1,548; 1,474 |
| A notice needs no task, and a carried claim's signature is checked only when a rival's arrives. Timed together | 2,529; 2,433; 2,541 | 1,386; 1,401 |

**The aim of 0.7 times 0.7.0's is missed:** a server takes 0.96 to 1.08 of it. In a profile before the last row, the store had a quarter of the time: 9% to apply the two changes, 11% in writes and syncs, and 4% to make frames.
Signatures had 10%, and history's checks 6%. So a store that cost nothing would not reach the aim. The trial that saved 15% did so by leaving the notice out of the log, which the model rules out.

## Claims without a sync: still not adopted

`model/unsynced_claims.py` now has restored folders too, which add a fifth rule: a horizon counts only once both folders have it. With all five it is safe. But it also shows the price.
After a power cut everywhere, every holder must act as if it had granted a rival's claim on every file. A version that all had acknowledged, and that no rival has touched, is then no longer settled for readers. Today it is.
[The other costs](half-the-work.md#claims-without-a-sync-modelled-measured-and-not-adopted) stand. A trial without any of the rules took 12 ms off the one save in eight that claims, and a log on flash already gives that to half of the holders.

## Slow key folders

Four key folders that took 6 s to sync used to fail saves even when those came one at a time, since the periodic sync of the count got in a notice's way. A notice's note now counts as that sync, and none fails.
Saves that overlap still wait for the sync under way and then for their own. With eight files being saved without pause, 5 of 48 saves failed at 6 s a sync, and 25 at 8 s. Confirming without the note would give up the guarantee above, so that stays a known issue.
