# Knowing that a disk is old, and what that allows

## The problem

On 021cdb1 a server could not tell a restored backup from its real disk, so the rules outvoted three such disks and no more.
That was wrong in one direction and slow in the other.

- Three holders miss a save, four folders are restored, three are down: seven disks agree, and a read gave the old version.
- After a power cut every disk was suspect, so nobody could vouch. With five of 14 servers off, no file could be read.

## Where the evidence goes

| Option | Why not |
|---|---|
| A number for each start, beside the keys | Misses a backup taken while the server ran |
| A counter that ticks every few seconds | Misses a backup, a save and a kill within one tick, and calls a backup old that lacks nothing |
| Sync the key folder before each acknowledgement | Exact, but a second sync in every save, often on the same arm. [Since done for notices](bugs/power-cut-hid-a-lost-save.md) |
| The folder's inode numbers | A snapshot of the block device keeps them, and moving the folder changes them |
| Neighbours say "you had more" | One liar could make all ten forget after a power cut |
| **Copy the store's change number after it is durable: to the key folder unsynced, and signed to the neighbours** | Chosen |

The others were rejected by argument. A copy that only lags cannot accuse a sound disk, which matters more than a prompt one:
seven false accusations lose a group. Files and views are counted apart, so that a restart alone does not make a backup old.

A disk that is level with its key folder may vouch for others. It is trusted only that far: it still bids and catches up.
Letting it resume without a bid breaks nothing in the model, and would let six of ten serve after a power cut. I left that out,
because one machine rolled back with its keys, beside three that missed a save, would then be enough for an old read.

| `bench/outages.py`, 60 files, given 30 s | 021cdb1 | Now |
|---|---|---|
| Five of 14 stay off | none read | all, in 0.6 s |
| Nine of 30 stay off | 33 read | all, in 2.2 s |
| Three of ten stay off, and four restart, one of them empty | none read | all, in 0.6 s |

These are killed processes, whose ports refuse at once. A machine that is silent adds a poll's 4 s.

## Disks that come back

Seven disks fail to mount, a new file begins an era, and the disks are put back. I first thought that the era could simply be
ignored once four real disks answer. That gives an old version in two ways.

- A liar says that its disk is back, and the three survivors had missed the save. So it takes seven.
- The file was revived meanwhile, on the seven substitutes alone, which are now hidden under the mounts. No disk in sight has
  heard of that. The new file's own saves are in the same position.

| Option for the second | Why not |
|---|---|
| A revival needs all ten holders | All ten may be substitutes |
| Note only which files were touched | The new file would then need a further era and a `revive` |
| A second store beside the keys | It would compact, but it doubles the lifetimes and the failures to handle for a rare case |
| **An append-only log of headers and claims beside the keys, up to 64 MiB** | Chosen. The real disk and the log have together forgotten nothing |

Each holder then needs only one number, the era since which it knows everything. Readers and joiners apply the same function to it.

## Doubts, with seven denials

A joiner used to pass over a version that four witnesses denied, and then denied it itself. Two liars and three that had missed the
save thus became seven. It now adopts what fewer than seven deny. The price is a write that reached one or two holders while two
or three others are away: it blocks its file until they answer or are revoked. Nothing can tell that from a save whose other
holders are the absent ones and two liars, so "gone for good" has to be a matter of time, and I chose a week.

## What could be removed

Each rule was left out of the model with old disks known (`key_notes` in `model/state.py`), or out of the simulated product.

| Without | Result |
|---|---|
| Five minutes' grace for a version on three disks; the cap of three excused disks; telling witnesses' denials from others' | Removed. They guarded against a fourth old disk, which now says that it has forgotten |
| Asking the holders of a takeover | Kept. A successor that denies refutes a save, and one that never counts leaves a version in doubt for ever (`python -m model --remove takeovers earlier-holders`) |
| Eras | Kept. A reader that ignores them gets an old version (`test_a_reader_that_ignores_eras_is_caught`). The number could leave the tenure only for a field with a certificate of its own, which is more code; that was not built |
| Sources that are witnesses or current; the roll call | Nothing breaks in the model. Kept for the first start after an upgrade, and for a lost or restored key folder |
| The highest bid; the bid before the adoption; a source that has not restarted | Stale reads in 9, 9 and 10 steps, as before |

## What I had wrong

- **"A substitute that has changed files replaces the missing disk."** Repair fills a substitute even while it cannot count, so
  a second empty start would have lost track of the real disk. Only joining a group counts.
- **"Current" as a property of the folder.** An emptied disk is level with its key folder from its second start on. What it has
  caught up on is kept for each group.
- **A returning server wakes those that missed it.** It did, but their links were still waiting to dial again, so the poll missed
  it once more and the next came 14 s later. A second look now follows when the link may dial.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### The two counts

| Copy | It lags by | It catches |
|---|---|---|
| `progress/` in the server's own folder, beside its keys | Nothing, or about 10 ms while that disk is slow; 30 s after a power cut. A [note](../docs/format.md#the-data-folder) there is synced before a notice is confirmed | A data folder that was restored or emptied |
| Its fellow holders' memory, signed and sent with heartbeats | 3 s; a minute if they restart | A whole machine that was rolled back |

A save waits for the first, so keep the server's own folder on a disk that syncs promptly. After three syncs in a row of over 5 s each, a server logs an error and hands its slots over, until a sync is quick again. A copy is made only of what is already on disk, so a folder that is behind one has lost something.
It keeps and serves its shares, but counts as an empty disk until it has caught up. In the example only H to J can vouch, and
the file is unavailable until one of E to G is back. A backup since which no file has changed is not old.

A folder that is level with its key folder is *current*. That matters after a power cut, when nobody has caught up yet:
current disks can vouch for each other, so the servers that are back need not wait for those that stay off. A disk whose last write is torn does not count, since that write may instead have been acknowledged and rotted.

| After a power cut everywhere | Files can be read when these are back |
|---|---|
| 10 to 13 servers | Seven, with four of the file's holders |
| 14 to 17 | All but six, with four of the file's holders |
| More | A majority of the file's council, which has at most 21, with four of its holders. A bare majority first replaces the absent holders |

Those waits cannot safely be shorter.

- If ten of 21 councillors are back, the other eleven may be running behind a broken link. They may have replaced the holders and saved again, and the ten would see exactly the same.
- If only three holders are back, they may be the three that missed the last save.
- If six servers of ten counted without publishing a bid, one machine that had been rolled back with its keys, beside three that missed a save, would be enough to return the old version.

A revoked server that still runs stops being a witness once four other holders have refused it. Until then, a device that has not heard of the revocation would believe it.
A server that goes back in time unnoticed still catches up at its next start, if four other holders can vouch.

A founder that is set up a second time learns from the council that it has run before. Only if a majority is set up again together,
out of reach of all the rest, do they take the group for new.
A device whose clock hides a pause may send a write under a claim from replaced holders. That write is not confirmed.
