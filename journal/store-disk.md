# The store on a full hard disk, and under damage

**Decision:** keep every row in memory, keep a copy as its hash tree cut off at blocks and maps, mirror everything but
records sector by sector, and give the disk one queue. [The design](../docs/design.md#the-store) describes it. It replaced the
page trees, index and manifest of [store.md](store.md) in `c0dfca1440067dc345109f658a156efe8c8e29fb`; the log, the packs
and the simulated disk are that design's.

## The problem

Two, which turned out to have one cause: the first format found everything by following pointers on disk.

- **Seeks.** A cold save read an index leaf and a row before its acknowledgement, and pages at its checkpoint. A
  checkpoint came every four seconds and cost four syncs. In the field 99% of cold operations failed at a server's part
  of the peak.
- **Damage.** Every pointer was stored once. One bit in a page dropped the share, and one bit in a row made the whole
  store forget its groups. With 0.3% of sectors zeroed on ten servers, a 64 MiB file was erased everywhere.

## Options

Only the last was built. The others fell on counting, which is simple on a disk that does a hundred things a second.

| Design | Disk operations for a cold save | Cold chunk | Why not |
|---|---|---|---|
| Format 1 | 2 reads, 1 sync, 1 or more reads at the checkpoint | 3 or 4 | |
| Format 1 with the rows in memory | 1 sync, and 1 to 3 reads at the checkpoint | 2 to 5 | 400 scattered writes a second need 400 reads a second. An edited segment's page no longer lies beside its records |
| Rewriting the whole segment at each edit | 1 sync, 1 read, 47 kB | 2 | The same 400 reads |
| Each block with its whole proof, and no tree | 1 sync | 1, and about half of log₂(edits) more | The siblings' hashes are in whichever blocks were written last |
| The log as a pack, so that records are written once | 1 sync | 2 | It could not be overwritten in place, which is what keeps a sync from committing metadata; and a third of it would be live |
| One flat map for each file | 1 sync | 2 | A 2 GB file's map is 720 kB, written again at each fold |
| **Tips in the row, a map for each 32 MiB** | 1 sync; a read for every 50 or so edits of a cold map | 2 | |

What made the last one possible is that a write already carries the hashes of everything that it keeps. So the store
need never look at the base. The same fact gave incomplete copies with no further code: a tip with nothing beneath it
is the same object as any other.

## Damage

| Option for what is not a record | Chance of losing a piece, with sectors failing at rate p | |
|---|---|---|
| Two copies, one checksum each | (44p)² for a 22 kB map: 1.7% at p = 0.3% | Too weak for large maps |
| Three copies and a vote on each bit | 3p² a sector | No better than two with checksums |
| An erasure code over sectors | Negligible | A second codec, to beat a rate at which the records are lost anyway |
| **Two copies with a checksum in each sector** | p² a sector | |

A full server has 330,000 sectors of rows, so at 0.3% it still loses three. Hence the names of a frame's files are
stored four times, and a lost row marks one file, not the store.

Leaves are not mirrored, because the records are their mirror. Where the two disagree either may be the rotten one, so
the store tries up to 256 mixtures against the block's hash.

Ten simulated servers, 41 files (one of 1.7 MB, a third with a save only in the log), all killed and damaged at once,
three runs each:

| Sectors zeroed | Files with a chunk that had under three sound records | Files unreadable | Stores that came up fresh, of 30 |
|---|---|---|---|
| 3% | 0 | 0 | 0 |
| 6% | 0 | 0 | 0 |
| 10% | 4 | 5 | 0 |
| 15% | 12 | 16 | 1 |
| 20% | 26 | 37 | 2 |

From 10% on, sound records are lost along with both mirrors of the row or log item that led to them. Before
a lost log item was made to cost only its own chunks, the last three rows were 7 for 4, 20 for 11 and 43 for 31.

## Measurements

`python -m bench.field ROW --servers 10`, on one 8-core virtual machine, one run each. Release 0.1.0 ran with `--install`.

| Row | 0.1.0 | Now |
|---|---|---|
| `cold`: 33 saves and 33 reads a second, 222,000 shares. Saves confirmed | 19% | All; p99 304 ms, 3.1 times the floor's |
| Reads confirmed | 54% | All; p99 159 ms |
| Disk reads at a holder for each operation | 1.55, with the disk full up | 0.56 |
| `overload --shares 0 --size 65536 --files 1500`: served of 131 a second | 61 | 131 |
| Served of 268 a second | 41 | 155 |
| Served of 60 a second in the ten seconds after, and their p99 | 8, 28 s | 58, 335 ms |
| `start`: listening after a kill; with a bad row | | 3.2 s; 3.4 s, in 300 reads. 314 MiB at most |
| `scattered`: 400 writes of two chunks a second, cold, while 740 MB are freed | | All kept up with; 44 / 131 ms |

`peak --servers 15 --rate 50 --households 30 --files 750 --seconds 60` refused 472 operations with 0.1.0 and none now. Its
hard disks were 69% busy at the ordinary peak, and are now 53%.

The files of `cold` have 128 KiB and so no map, and the 222,000 others are empty. The read of a map is counted in a test.

With ten times the shares (`bench/store.py full --shares 2220000`, flash, cold cache) the first read came after 19 s, and
the store took 1,878 MiB. With 222,000 it was 3.3 s and 213 MiB, and 286 after 30,000 saves.

A whole server takes fewer writes than it did. `bench/one_server.py`, alternately, two runs each on files of 1 and 512 MB:
3,100 to 5,300 a second against 6,900 to 7,400. On another machine it was 1,720 to 1,820 against 3,550
to 4,870, which misses the 3,000 that were to be kept. The profile is flat, and the store is a quarter of it. About half of the difference is the store's: it now builds a version's tree and mirrors its log item at each
save, where a busy file's edits used to overwrite each other in memory first.

`Eager`, which ran small requests without a task, went in `b1fb9a9dd3ede8c51bc85c8bd35167c5311584ce`. With the servers
sharing one core at the same time, a write cost 558 µs with it and 540 without. Runs on separate cores of the busy machine
had suggested that it saved a third; they differed by as much for the same code.

## A quiet disk, or a quick save

The target was a disk at most 35% busy at 33 saves and 33 reads a second. The field measures 50%: 31 syncs and 19 reads a
second, and checkpoints under 1%. Nothing is left to remove but syncs, and those only by making saves wait for each other.
One store on the simulator's hard disk, which agrees with the field, for 90 s:

| Least time between syncs | Reads a second | Busy | Wait for the disk, median / p99, ms |
|---|---|---|---|
| None | 19 | 53% | 13 / 36 |
| 30 ms | 19 | 47% | 21 / 48 |
| 60 ms | 19 | 39% | 42 / 77 |
| 100 ms | 19 | 32% | 61 / 114 |
| None | 12 | 42% | 11 / 34 |
| None | 0 | 30% | 8 / 31 |

Reaching 35% would add 40 ms to a median of 98, and the wait is the number that matters. So syncs are not delayed. Being
busy with syncs is also not being near a limit: as reads grow, syncs give way and more saves share each. At twice the
disks' capacity there are 15 a second.

A cache of records in the process would have lowered the field's figure, since its files are few. We did not add one:
the field empties the page cache to stand for terabytes, and such a cache would only have undone that.

## Overload

The old rule refused everything once answers took 100 ms, which on a hard disk is an ordinary bad moment. Now the disk's
queue sets an arc of its own, with no memory, and that refuses only reads of chunks. In the simulator, ten hard disks
served 200, 209, 187 and 217 reads a second when offered 200, 250, 300 and 600.

## What failed on the way

- **Giving out leaves that could not be mended**, on the grounds that the server validates everything anyway. Repair
  took zeroed leaves for holes, and built a tree with the wrong root that no refill could cure. Only damaging all ten
  servers at once showed it. The store now refuses both: such leaves, and a delta that does not lead to its root.
- **Letting the cleaner flush packs at its own pace.** It held the pack's lock while it waited for the arm, so checkpoints
  and then saves waited for the least urgent work.
- **Trusting any cell with a good checksum.** Our tests only zeroed sectors and flipped bits. One sector copied to the
  wrong place in a catalog split a frame in two, and the store came up fresh though its other mirror was perfect.
- **Finding a frame's file by where its cells lay.** After a checkpoint the mark with that number is in the other file.
- **A map shared by two versions** counted as half wasted once one was dropped, which cost a read for each such file.
- **Removing an old catalog without syncing the folder.** A power cut brought it back onto a full disk.
- **The suspicion about failed syncs was right.** The kernel marks the pages clean, a restart reads them from its cache,
  and a second sync succeeds without writing. The simulator's disk now does the same, and a start rewrites those bytes.

## What still falls short

- `store/` grew by a fifth. The conversion and the queue are new, and they outweigh the index, page editor and C that went.
- A deleted file's row stays in memory, at 0.9 kB. Moving such rows to disk would leave a quarter of that, and make the
  table's users wait for reads again.
- 400 whole segments a second are all that one hard disk can take, since each is written twice. It keeps up, but with a
  p99 of 2 s, and cleaning falls behind until room is short.
- Scattered edits are never gathered back into segments, so a map can grow to 700 kB.
- Rotten leaves are made again at each read, and not written back.
- Converting a full disk of format 1 reads every segment's page, which takes hours.

## Spares in place of mirrors

A mirrored text is lost with any one cell that every mirror has lost, so a third mirror only moved the point at which
large maps fail. Maps now have Reed-Solomon spares, eight for every eight cells, in the space of two mirrors.

Decoding a map in part was the other way, and was worked out on paper. A lost cell takes hashes that its neighbours'
proofs need, so each hash would have to be stored in two places, and a lost cell would still cost hundreds of chunks.
Rebuilding a map from the packs is not possible, since records have no framing. Serving records without their proof
would break the first promise. So something must lead to the records, and the choice is only how unlikely its loss is.

Counting showed a second amplifier, which nobody had reported. A chunk that loses its record and its leaf costs its
whole segment, and one 4 KiB block held both. Leaves now have a mirror on the other side of their records, for 2% of
the disk. One store with a file of 16 MiB and 300 scattered edits, twelve runs each. The figures are the part of its chunks that it
could not prove, as mean and worst:

| Sector | Zeroed | Records hit | Three mirrors | Spares |
|---|---|---|---|---|
| 512 B | 2% | 0.075 | 0.080, 0.094 | 0.076, 0.081 |
| 512 B | 6% | 0.213 | 0.253, 0.291 | 0.216, 0.232 |
| 512 B | 10% | 0.335 | 0.549, 1.000 | 0.342, 0.360 |
| 4 KiB | 2% | 0.027 | 0.030, 0.051 | 0.027, 0.037 |
| 4 KiB | 6% | 0.081 | 0.095, 0.133 | 0.080, 0.102 |
| 4 KiB | 10% | 0.133 | 0.301, 1.000 | 0.140, 0.156 |

What remains: a run of bad sectors over more than half of a map, and the same 4 KiB of a short frame in both catalogs.

## Graves

Deleted files' rows counted towards the limit on memory, and nothing could lower that count. All on paper but the last:

| Option | Why not |
|---|---|
| Forget a deletion once all ten have it, or after some months | Anyone who kept three old shares could store the file again, at its owner's expense |
| Shorter rows, or a fingerprint for each file | It puts the day off. A fingerprint also proves nothing to a new holder |
| Sorted runs, merged by size | Each new file would read every run, or a filter would grow with the graves |
| **One file for each range of indexes, written again to add to it** | Chosen. One read finds a grave, and listing a range is one read too |

The price is in the rewriting. About 5,000 rows wait in memory, and a sweep finds twice the average in each plot. By
arithmetic a deletion costs 90 kB of writes at a million graves, and a whole plot, 1.2 MB, from ten million on. Comparisons
and joins still take time in proportion to the graves. Leaving graves out of them needs a rule of its own in membership.

## Overwrites on a full disk

With 64 MiB disks filled until growth was refused, the fifth that was left went within 60 overwrites of 128 KiB: 9 MB to
the log, and the rest to dead records that waited for a timer. Each server then refused at a slightly different save, so
edits ended as unknown. A save now waits for the cleaner instead. That alone was not enough, and the rest was found by trying:

- The reserve was smaller than the copy of one pack, so the cleaner could not start.
- The log and the ballast grew after the last file had been admitted, and under a volunteer's limit were counted twice.
- Two versions that shared a block counted it twice, so packs looked more than full and were never chosen.
- The cleaner wrote into the pack that held an upload's parts, and such a pack cannot be emptied.
- Holders that fell behind pinned each version that they fetched, for 30 s.

## Two late findings

- **Two mirrors are too few for a large map.** One cell lost in both drops the whole map, and after refills a map had about 550 cells. At 2% of
  sectors that is one server in five, and the independent check lost six chunks of a file in one run of nine. Decoding a map in part would need
  another layout. A map of over 8 cells now has a third mirror, which by arithmetic makes that one server in 230, and is read only when the others fail.
- **A store that is never idle kept deleted files' space for a minute.** The cleaner waits for a checkpoint, and a member who retried a refused
  upload every second kept the store from idling. The first guess, that staged parts pinned the packs, was true of a few servers only. A store now
  checkpoints early once deletions have freed a sixteenth of its free space.

## Every kind of damage, and the rules for space, as of 0.6.0

| What happened | What the store does |
|---|---|
| The process was killed, or the power failed | Replays the log. Nothing acknowledged is lost. |
| A record rotted, or cannot be read | Costs that chunk. The server validates records on the way out, and [repair](../docs/design.md#repair) fetches it again. What cannot be read is never copied or overwritten, so its pack stays. |
| A pack is missing, is shorter than its live bytes, or has a damaged inode | Logs an error at the start, and counts those chunks as missing until repair has them. |
| Reads fail in both manifests, in both mirrors of the catalog, or in several blocks of the log | Refuses to start, and gives nothing up. For a row or a grave that is wanted later it tries for a minute, and then stops. If the error lasts, run `fsck`, or copy the folder with `ddrescue`: the rows below then apply. |
| A segment's leaves rotted | Makes them again from their mirror and its records. Only if one chunk has lost all three are the segment's 32 chunks fetched again. |
| Cells of a map, grave, row or log frame rotted, or got a sector that belongs elsewhere | Uses the spares or the mirror, and writes it afresh. |
| A map lost more than half of a stripe | The chunks that it covered, 32 MiB of the file at most, are fetched again. |
| Both mirrors lost one cell of a logged save, or two cells in one stripe of rows | Marks that file as *lost*. If it finds that while running, it reopens first, and reads every row. The server vouches for every other file, and for this one once it has adopted its state from the other holders. |
| A log or a file of graves is missing or destroyed, or all four copies of a name in the log are gone, or a part of the table of heads | Logs an error, keeps every file, and comes up *fresh*. |
| The log's last frame is bad, and nothing shows that it was synced | Drops it as torn. It may have been acknowledged, so the disk [vouches for no file](../docs/design.md#membership) until the server has caught up. |
| Some files were put back from a backup, even one from before the folder was emptied | One mirror of the catalog costs nothing, and an old pack costs the chunks that it lacks. With old logs or both mirrors, the folder counts as fresh or old, and claims only the chunks that it has. Old `kept-…` files cost what repair brings back. |
| One mirror of the catalog is gone | Copies the other, and does without it for as long as the disk is full. |
| The manifests are gone | Writes them again. |
| Both mirrors of the catalog are gone | Starts fresh, with only what the logs still have: the last minutes' saves. A server that is running writes them again at its next checkpoint, if it still has one open. Otherwise the files that are not in use are lost. |
| The folder was emptied, or a pack or a log was removed or replaced, under a running server | Notices at the next checkpoint or large save, and reopens. |
| A sync failed | Stops for good, and the server exits. The kernel then counts those bytes as written, and no later sync would move them. So a start writes again whatever it has recovered from the end of the log and the catalog. |
| The folder is in a newer format | Refuses to open it, and changes nothing. |

- The last fifth of the disk is [kept](../docs/keeper.md#quotas) for repair and for overwrites. Data that finds no room waits
  while the store frees what is dead. For that it also drops superseded versions early, and then the pins of repair.
- Repairs begin only as far as they can all end, since an outdated share is freed once its successor is whole. One that does not fit
  at all stops when a tenth of the disk is left.
- A disk with under two free inodes counts as full.
- Data is refused only if live data leaves no room, beside what the log, the catalog and the copy of one pack need.
  Emptying a pack can pass the volunteer's limit until that pack is removed. Reads, restarts, claims and deletions go on, and so do edits in place of up to 32 KiB of records while the ballast lasts.
  The log and the catalog use their own blocks again, so this also holds on a disk that another program has filled. Such a server goes on recording the versions that it misses: about two for each file that it has.
  Then it refuses those too, and still restarts and deletes. `status` and `doctor` name it. A filesystem that never overwrites in place, such as btrfs or ZFS, needs the ballast for all of this.
  Small edits have as much room on a store that starts near or above the volunteer's limit.
- The space of a deleted or replaced version comes back after the next checkpoint, unless a reader has pinned it. That
  is within ten seconds on a store that is idle or short of room, and within about a minute otherwise.
- A deleted file keeps its last header, so that it stays deleted: about 1.6 kB of disk, and [no memory](rows-on-disk.md#deleted-files-leave-the-memory).
- A pack with nothing live in it is removed. Others are emptied by copying what is live:

| The store is | A pack is emptied when it is dead by more than |
|---|---|
| keeping a save waiting for room | a thirty-second |
| idle for four seconds, or short of room | an eighth |
| taking up to 50 saves a second | a half |
| busier | three quarters, once a quarter of all packs and 32 MiB more are dead |

Less than 128 KiB of dead bytes in a pack is worth a copy only for a waiting save. While there is room, the pack that is
being filled is left until a sixty-fourth of the store is dead in it. Packs are a thirty-second of the store,
from 2 to 128 MiB, and smaller on a disk of under 128 MiB.

## Space and the log, as of 0.8.0

- The last fifth of the disk is [kept](../docs/keeper.md#quotas) for repair and for overwrites. A disk with under two free inodes counts as full.
- On a full disk, reads, restarts, claims and deletions go on, and so do edits in place of up to 32 KiB of records while the ballast lasts. `status` and `doctor` name the server. On btrfs or ZFS all of this needs the ballast.
- Dead space comes back after a checkpoint, by copying what is live out of a pack: once an eighth of it is dead on an idle store, and three quarters on a busy one. That copy can briefly pass the volunteer's limit.
- A deleted file keeps its last header, so that it stays deleted: about 1.6 kB of disk, and no memory.
- The ballast is given up in steps, so that small edits in place work until five eighths are left, and those of directories until half is. It has up to a sixteenth of the data, from 128 KiB to 32 MiB, and in busy times more, for the records that are only in the log.
- The catalog takes about 8 kB for each file, with the room that is held ready for rows to grow. An empty store takes about 220 KiB.
- On a disk of its own, the log has its full size from the start, up to 128 MiB, so no save waits for it to grow. A notice waits for two syncs in a row only if an earlier change to its file is still unsynced, or over 80 notices are waiting.
- A pack of earlier versions is emptied once a third of it is dead. Before history gives way to a full disk an eighth is enough, and when repair needs the room a 32nd.
- A superseded version stays readable for 5 s, and to a member whose own pin names it for as long as that lasts.
- Format 2 had no graves, no spares and no mirror of leaves, and its log's frames had the records and then both mirrors. It kept a map in two or three mirrors, and such a map is written again when it is next read.

## What parity is worth, as of 0.8.0

With up to 10% of all sectors lost, a server loses at most a twentieth more chunks than those whose own records were hit. `store/__init__.py` has the cost of each operation, and `store/recovery.py` each kind of damage.
