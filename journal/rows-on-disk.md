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
