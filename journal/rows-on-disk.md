# Rows stay on disk, in a catalog that uses its blocks again

## The problems

Two faults had one cause: the catalog was a file that only grew, and was read whole into memory.

- **Memory and starts.** With 222,000 shares the store took 308 MiB, and 499 while starting. With ten times as many it took 2,334 MiB and 32 s of processor time, and a new file cost six times as much,
  since it went into one sorted list. A board with 1 GiB was marginal at the cooperative's real size.
- **A disk that another program had filled** [stopped the server](bugs/edits-use-up-the-ballast.md). Each claim or notice appended a row, and shortening the catalog needed room for a second one.
  [Freeing room in order to take it again](bugs/renewal-on-a-full-disk-went-wrong.md) had already failed.

## Options

Only the last was built. The figures for the others are worked out.

| Option | Verdict |
|---|---|
| SQLite or LMDB | Neither has mirrors and spare cells, so one bad page costs many files. Neither goes through the disk's queue or the simulator |
| Two generations, made beforehand and used in turn | Cures the full disk. A start still reads every row |
| A tree of pages with 32 rows each | Rows lie in order, which suits adoption. But each edit writes 80 kB |
| Each row in cells of its own | Simplest, but takes 2 kB for a row of 1.1, and writing part of a block makes the kernel read it |
| **Rows end to end in whole blocks, and a packed table of heads that is stored in rolling slices** | Chosen |

A head is 133 bytes in a page of up to 256, with no object of its own. The table is stored as it lies in memory, so a start parses none of it but the last eighth's changes.
Rolling slices need 1.125 tables of room, where generations need two. Sums for packs and members are stored too, since a start can no longer add them up.

Background work had leaned on rows being free to look at. So the head also has the share numbers, the payer and charge, and a Bloom filter of packs.
With those, quotas, the sweep for surplus shares, reviews and the cleaner read rows only for the files that they act on.

## What went wrong on the way

- **Sweeps made a full catalog fuller.** With few free blocks each commit moved one row into a block of its own, and took the ballast for it. A sweep now moves at least eight blocks, cuts rows to fill each run, and begins while free blocks still outnumber wasted ones.
- **I guessed that a row grows by 1 kB on a full disk.** Each missed edit adds a header and a record of the doubt, about 1 kB, and a failing save leaves several. Three failed edits of each of 120 files needed over 4.5 kB a file.
  The reserve is 2 kB, and up to 8 in a small store. Any reserve ends, so growth is refused before the catalog can no longer commit.
- **A young store lost its only frame** to ten flipped bits in each mirror. A block that is partly empty now has spares in all its unused cells.
- **A removed mirror went on taking writes** through its open descriptor, because the names no longer change. The simulator cannot show that; a test on a real folder does.

## Costs

- The first request about a cold file takes one more seek, unless the page cache has its row. That includes a mere look.
- A stand-in asks for a whole group's rows in the order of their indexes, and they lie in the order of their last changes. A source that is slow at it reads its whole catalog into the page cache, if that takes at most half of its memory. Otherwise it is a seek for each.
- A row that has rotted in both mirrors is found when it is used or scrubbed, and no longer at the start. The server then reopens its store and reads every row. A store of up to 1,024 files does that at each start.
- If both mirrors are removed under a running server that has neither open, only the rows in use survive.
- A checkpoint has two more syncs, for the roots.
- The store spends more processor time on each save: see below. A whole server spends about 2,000 µs.
- The conversion is slow, once: 44 s of processor time and 204 MiB for 302,000 files, while the server does not answer.

## Measured

`bench/many_files.py`, on the store alone, in alternating runs on a machine with a load of 30 to 40 on 32 cores. The store had 222,000 files, and each run added 20,000. Memory is the whole process's, of which Python and the modules take 38 MiB.

| | 0.5.0 | Now |
|---|---|---|
| MiB after the start | 305, 351, 373 | 85, 89, 94 |
| The most while starting | 496, 539, 562 | 85, 89, 94 |
| The start, seconds of processor time | 3.8, 5.0, 6.6 | 1.7, 1.5, 0.9 |
| After a kill with 2,000 files in the log: seconds; the most MiB | 8.7; 471 | 1.5; 101 |
| Digests of all files, seconds | 0.39, 0.61, 0.61 | 0.10, 0.13, 0.09 |
| A new file, µs | 176, 212, 208 | 258, 265, 252 |
| An edit of a file in use | 119, 118, 103 | 153, 153, 146 |
| An edit of a cold file | 209, 212, 206 | 530, 462, 431 |
| The most MiB, at thousands of saves a second | 496, 539, 562 | 195, 259, 224 |

In the last row, files wait in memory for a checkpoint that cannot keep up. That is about a hundred times a server's peak. No hard disk was measured.

With 2,220,000 files (`--bare`, one run) the start took 363 MiB, and the most at any time was 479. A new file cost 250 µs, as in the smaller store.
But the start took 22 s of processor time, against 32 before. The store had been filled as fast as it could take files, so its frames had 26,000 changes each, while a slice stops at 2 MiB.
So the start applied 1.9 million changes one by one, instead of an eighth of the table. A long checkpoint should write several slices; that was not tried.

## How the store works, as of 0.6.0

### Heads stay in memory, and rows on disk

A file's *head* has 137 bytes: its summary, the number of its last change, where its row lies, and enough about its shares, payer and packs for background work to pass it over.
Servers [compare](../docs/design.md#finding-what-is-missing) summaries and ask each other what changed after a number, without touching the disk. A row is read when its file is used, and stays for about 2,000 more files.

The catalog is made of 4 KiB blocks, and nothing that is in use is overwritten. A *commit* writes the changed rows and a *frame* into free blocks, then a *root* that names the frame, and so
frees the blocks of what it replaced. The root has the frame's checksum and each head has its row's, so no other row passes for it. A frame has the changed heads and the next *slice* of the whole table, so the last round of frames has every head, and a start reads only those.
On a full disk a checkpoint takes as many commits as it needs. A *sweep* moves rows to the front when blocks that are partly dead take too much room.

### Deleted files leave the memory

Deletions never end, so not even their heads can stay. Once their rows take 4 MiB, some are moved into *plots*: files that
each hold up to 1,024 *graves* for one range of storage indexes. Only about 200 bytes for each plot stay in memory.

A server that has graves reads one plot's list, 80 kB at most, when it is asked about a file that has no row. That
includes a new file. Graves still take part in comparisons, so that a new holder learns of them. So a comparison reads
80 bytes for each, and a server that joins checks two signatures for each.

### A save reads nothing but the row

A copy is its version's hash tree, cut off wherever the rest can be looked up. Take a file of 32 MiB. Its row has one
*tip*: the root's hash, and the place of a *map*. The map has the tree down to the 256 segments, and each segment's tip
has the place of its 32 records, which lie just before their leaves. So a chunk with its proof is two reads.

Now a member edits chunk 5. The write brings that record and the 13 hashes beside its path, which the server has
checked against the signed root. The store splits the row's tip into 14: one for the new record, and 13 that take those
hashes and point into the old map. Neither the map nor the segment is read.

Further edits split further tips, and those stay in the row. They are *folded* into a new map when the old one happens
to be in memory, when there are 512 nodes, or when all rows together have too many. A larger file has a map for each
32 MiB. A map of over 1,024 nodes is written in *pages* of about 256, into a pack for such maps alone, and a read decodes only its own page.

The same steps work on any base. A server that missed the version before, or has none, still has every hash that the
new chunk's proof needs. Its other tips then have older records beneath them, or nothing, until repair fills them in.
What it lacks is a bitmap of at most 128 KiB, of which the log gets only the changes. So there is no limit to the places that can be edited meanwhile.

### Checkpoints are rare

The log is overwritten in place, so its sync has no metadata to commit. A frame's mirror follows it, and reaches the
disk with the next sync, so a sync for a save of one or two chunks moves two blocks. New records wait in memory, and go to a pack in
runs of a megabyte. A checkpoint syncs the pack, commits the changed rows to the catalog, and so frees
the log. It runs about once a minute, or after 40 MiB of log, 2,048 changed files or four idle seconds. Each store has
its own period, so that a file's holders do not pause together.

A large upload is staged straight into a pack. Its commit syncs that pack, and logs only where the records lie. What repair
has staged waits for a checkpoint. So does any save that finds the log at its limit, which is how a slow disk pushes back.

### One queue owns the disk

Whatever a disk has been handed, it does before the next save's sync. So the store hands it one job at a time, of one
seek or one megabyte, in this order:

| Work | While members are using the disk |
|---|---|
| The log | Goes next, unless a read has waited 30 ms behind syncs. If three or more reads are waiting, each earns them half a sync's time first, up to 300 ms |
| Members' small reads | Are dropped if their connection closes |
| Uploads and large reads | |
| Repair, then checkpoints, then cleaning | Rest three times as long as each job took, so together they get a quarter of the time. The last two do not rest when saves would wait or be refused for it |
| Scrubbing | Rests thirty times as long. While it is behind its timetable, it counts as repair |

Work that has waited too long goes first, so nothing starves. Repair does so with one job in half a second. While the processor is slow to pass answers back, up to eight small reads are handed over together, so that the disk does not idle.

A queue of six reads or more that keeps growing for 1.5 s, or one that is 3 s old, is an overload. A backlog that is draining is not, nor one that a
busy processor causes. The server then refuses reads of chunks: none while the queue is 100 ms old, and all at three times that. Saves go on, and so do
looks and claims that need no chunks. Holders refuse the same files, so that the reads which they let in add up to whole answers
(`server/limits/overload.py`).

While syncs take under 2 ms they run on the event loop, and so do those of under 5 ms for up to a fifth of its time. After a slower one
they run in a thread. A write or sync that did hold up the loop for longer, or took half a second in a thread, bars the loop for a hundred times as long, up to a minute, for the data folder and the key folder alike. So
a quick disk's first stall stops the whole server, as a pause would, and later stalls stop only its disk.

### Superseded versions

A version that leaves its file's state stays readable for 5 s, and for as long as a reader's pin names it: 30 s by
default, and 12 hours at most. Pins and the versions that they keep are written with the row, so they outlast a restart. A kill loses one of under a minute until the reader renews it.

| Bound | Value |
|---|---|
| Each log file | 64 MiB, or a sixty-fourth of a smaller disk |
| Superseded versions in their 5 s; pins | 4,096 each |
| Tree nodes that wait in rows to be folded; nodes of cached maps | 600,000; 200,000 |
| Threads, open files | 1, 128 |

| Module | Job |
|---|---|
| `store.py`, `delta.py` | The interface. |
| `trees.py`, `_trees.c`, `reading.py`, `maps.py`, `regions.py` | Copies: applying a change, reading, maps, folding. |
| `heads.py`, `packed.py`, `rows.py`, `files.py`, `graves.py` | The table of heads; rows, those in use, superseded versions and pins; deleted files. |
| `cells.py`, `_cells.c`, `parity.py`, `frames.py`, `log.py`, `log_reading.py`, `catalog.py`, `mirrors.py`, `packs.py`, `manifest.py` | What is on disk. |
| `disk.py`, `_writeback.c`, `volume.py`, `arm.py` | The operating system, which the simulator replaces; waiting for it; the queue. |
| `checkpoint.py`, `cleaner.py`, `upkeep.py` | Background work, and when it runs. |
| `recovery.py`, `shortfall.py`, `salvage.py`, `legacy/`, `parts.py` | Opening a folder; noting missing packs; going through every row; converting an old one; what the rest share. |

### Tests and benchmarks

`tests/store/` runs the store on the simulator's disk against a model: random edits with kills and power cuts, a power
cut after each disk write, failed syncs, random damage, and full disks. `TENFOLD_STORE_SEEDS=2000 pytest tests/store`
runs more seeds. `tests/simulation/test_damaged_disks.py` zeroes up to 6% of the sectors on all ten servers at once.

`bench/store.py` times the store alone, `bench/many_files.py` its start and memory, and `bench/one_server.py` a whole server. `python -m bench.field` has the rows
`cold`, `overload`, `start` and `scattered` for full servers on hard disks. [performance.md](../docs/performance.md) has the
figures.

### Earlier formats

`legacy/format1.py` describes format 1. In format 4, what a copy lacks was always a list of spans, and the catalog was a series of frames like the log's. In format 3, every frame of the log started a block, and none had extents.
Format 2 also had no graves, no spares and no mirror of leaves, and kept a map in two or three mirrors; such a map is written again when it is next read.

## Words, as of 0.6.0

| Word | Meaning |
|---|---|
| Pack | An append-only file of records |
| Row, catalog | What a server knows of one file, apart from its records; the file on disk that has all rows |
| Map, tip | A share's hash tree on disk, with the places of its records; a node of a row's tree that leads into a map or to records |
| Cell, spare | A sector with a checksum; a cell of parity from which others are rebuilt |
| Grave, plot | A deleted file's row, once it has left the catalog; a file of graves |
| Shelf, undo, anchor | The packs of earlier versions; how one differs from a newer one; the copy that the newest is laid over |
| Fresh | Of a store that is new or may have forgotten something. Its server catches up as if the disk were empty |
