# Half a holder's work for a small save

## The problem

For 2.4 kB sent, a holder of release 0.2.0 checked two signatures, wrote 25 to 34 kB, and woke a thread to write beside its keys.
On machines with no processor time to spare, that made it worse than 0.1.0.

Recorded saves to four files of 32 MiB were replayed to a server's request handlers, without a network. The old and the new code
ran at the same time on one core of a busy machine, so only the ratios mean much.

| For each save | Before | After |
|---|---|---|
| Processor time in µs: 64 in flight, with the checkpoint | 256 to 265 | 215 to 218 |
| One at a time, each with its notice | 477 to 492 | 334 to 352 |
| The same, 20 ms apart, when the caches are cold | 997 to 1,139 | 808 to 923 |
| Signatures checked in a run of saves | 2 | 1 |
| Bytes written one at a time, of which half are the zeros of a log that is still growing | 33,400 | 18,200 |
| Syncs | 1 | 1 |

That is a fifth to a third less time, and not a half. `bench/one_server.py` missed its 6,000 writes a second: it took 310 to 330 µs
a write, on a machine where the signature alone took 65. The profile is flat: a fifth is the signature, a fifth the store, and a quarter the transport.

## The notice

| Option | |
|---|---|
| **Check it when someone asks, or after 5 s, unless the next header has said the same** | Chosen. To the protocol it is a slow message |
| Make it the preimage of a hash in the header | Free to check, but only for those who have the header. The holders that missed a save need it most |
| Pass it on to readers unchecked | Any member could then make an honest holder look like a liar |
| Believe the session that sent the version | Any reader can send a version again to a holder that lacks it |

A sitting's last notice is still checked, so this saves about three signatures in four. A new file's notice is checked at once. Putting it
off saved nothing, since most new files are not edited soon, and it delayed the idle checkpoint.

## The log

A frame had both mirrors, a block apart, and then a block of marks: 16 KiB. Now the second mirror and the mark are one block, written after the
sync. Until the next sync or the kernel's writeback, the last frame is on the disk once. To lose it takes a power cut and a bad sector together.
A header that the file already had is logged by its id. With a lost item before it, the file stays marked as lost until a later item needs no such id.

## The key folder

The plan was to write it less often. But a backup, a save and a kill can follow each other within milliseconds, so every gap is a hole. The
cost was never the write, which goes to the page cache. It was two tasks, a timer and a thread. So it is now written directly after each sync of the log, which
also closes the 10 ms that it lagged. It is synced every 30 s and not every 5, which is what a hard disk notices.

## C for the trees

With those gone the profile was flat but for the walks over trees: building a version's path, and five passes over a region at each fold. They were about a quarter
of a save. Two generic walks moved to C, and what a tip is stayed in Python.

## Claims without a sync: modelled, measured, and not adopted

`model/unsynced_claims.py` shows that it can be made safe, with four rules, each of which is needed. To see what it could give, grants were simply left unsynced, with none
of those rules. `python -m bench.rounds`, with seeks and syncs of 8 ms, as median / p90 / p99 of saves in ms:

| Seed | With the sync | Without |
|---|---|---|
| 1 | 104 / 209 / 362 | 104 / 194 / 335 |
| 2 | 108 / 214 / 345 | 108 / 203 / 301 |
| 3 | 123 / 245 / 375 | 123 / 235 / 370 |

So the gain is at most 5 to 7% at p90, and 1 to 13% at p99. The price is the fence. A holder that has crashed does not know on which files it granted
claims, so it must stop acknowledging every standing claim on every file, and every new file, whose numbers start at 1. Those are four saves in five, and each would
lose one of its three spare holders until it claimed again. Readers and joining servers would have to heed the fence, and a writer would have to raise
its number on a server's unsigned word. Tying a grant to the view's stamp instead fails: three holders that are cut off keep the old stamp, and can still store the claimant's version.

## Cold reads got ahead of the log

The store tried each read with `RWF_NOWAIT` before it queued it. On a recent kernel such a read starts the disk even as it fails: 32 kB were read for a miss.
So the queue's order meant nothing, and a sync waited behind every cold read. The store now asks `mincore` first, which costs about 10 µs. The simulator could not show this.

A cache of records in the process was considered again, and not built. On a real machine the page cache already has what was used lately, so its gain would mostly be
that of undoing the field's emptying of that cache. It would also hide rot from the checks that read a share back.

## Overload of the processor

Writes were never refused, and most saves are a single write. So at twice the capacity the queue grew until saves ended as unknown. In the simulator, receiving a request cost
0.4 of carrying out a write. The figures are saves a second as a part of the capacity, with 40 and 240 devices:

| Design | At twice the capacity | |
|---|---|---|
| Never refuse | 0.60 with 240 | Waits of 7 s, and a fifth of the outcomes unknown |
| Refuse writes outside a wider arc | 0.52, 0.14 | Each refusal is paid for at ten servers, and brings a claim or a repair |
| Replies give the wait, and the device holds saves back by itself | 1.02, 0.94 | The word is seconds old. Waits swung between 0 and 2.7 s, and idle servers' saves failed for seconds afterwards |
| **Replies say "overloaded", and the device asks one holder first** | 0.94, 0.89 | Waits of about 0.4 s, and none unknown. 0.90 at four times |

The last row is with devices that wait out a refusal, and counts versions, since waiting edits share one. A crowd in which every device saves only once is still not held back.

## Overload of the disk

Cold saves on simulated disks with seeks and syncs of 40 ms, served each second:

| Offered | 20 | 35 | 64 |
|---|---|---|---|
| Reads get at most 30 ms between syncs | 8.4 | 7.1 (of 40) | |
| Each waiting read earns half a sync's time | 18.6 | 23.9 | 21.3 |
| And a claim that needs chunks is refused whole | | 34.6 | 28.8 |

The first guess was that the shedding was at fault. It was mostly that syncs starved the reads. Longer queues and smoothed arcs were tried in twelve settings, and gave 1 to 22 of 64:
holders then disagree more, and read chunks for saves that the others refuse.

Those low thresholds were wrong outside a true overload. They refused the backlog after a blackout, and reads that waited only because a starved processor handed the disk one at a time.
So shedding now begins only once the queue has kept growing, at a cost of 26.7 for 28.6, and a starved loop hands over several reads at once. Letting a refused fetch wait and ask
again, without a new look or claim, gave 21.8 and was dropped.

## Downloads

The suspicion was that the store had become slower at large reads. It had not. For 512 MiB the ten servers together used 2.6 to 3.2 s of processor time with
0.1.0 and 2.9 to 3.4 s with 0.2.0, while the device went from about 2.0 to 2.3 s, and the device sets the pace. A fetch of 256 chunks takes about 490 µs without the network, and is answered in 2 ms.
Sparing it a copy, and a flatter walk of its tree, changed nothing measurable and were dropped. With the new transport both ends use as little time as 0.1.0 did. It gave
430 to 550 MB/s against 600 to 660 on a busy machine, and the rest of that gap was not found.
