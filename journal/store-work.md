# The store's work for a save, a read and an upload

## The problem

At 33 saves a second the store, its threads and the key note took 456 µs of a server's time, where the whole server may take 230
beyond the bare one. A read took 134. A holder wrote 21 kB for 3 kB of records, and each save of over 1 MiB made all ten holders checkpoint at once.
The design stayed. The profile was flat, so the cures are many and small.

Times are from virtual machines whose hosts were busy, and runs of the same code differ by a quarter. The versions took turns on one machine.

## Each change

| Change | Measure | Before | After |
|---|---|---|---|
| The log: cells cut in C, no turn of the loop for the trailer, fewer calls | `bench/store.py paced`, µs for a save, its sync included | 1,313, 1,076, 1,127 | 881, 817, 1,008, 953 |
| With that, a frame goes to the thread and back without a task | The same, in a thread | 1,441, 1,386, 1,555 | 1,322, 1,265, 1,091, 1,294 |
| A chunk and its proof by one native walk; `mincore` on a mapping that is kept | The same, a read | 519, 490, 355 | 400, 305, 294, 323 |
| Syncs of 2 to 5 ms stay on the loop | `compare.py`, a server's save as a ratio to bare; its wakings | 2.61, 2.98; 7.1, 6.2 | 2.28, 2.53; 5.4, 5.4 |
| A frame starts in the last trailer's block | Bytes of log for two chunks | 12,288 | 8,192 |
| | `steady --grown --chunks 2 --rate 150`, kB that reach the device for a save | 20.2 | 15.3 |
| The log goes before a read that has waited under 30 ms | A simulated hard disk at 35 saves and 17 reads a second: p99 of the sync; of the read, in ms | 35; 46 | 26; 51 |
| | At 70 and 27: p90 of the sync; of the read | 30; 46 | 25; 53 |
| An upload's commit goes in the log | Syncs before its reply | A checkpoint's 4 | 2 |
| Rows' trees are flattened and surveyed in C; whole maps are passed over | `checkpoints`, µs of checkpoint for a scattered edit of 2 GB | 199 | 155 |
| With that, a mapped tip is split in C | The same, µs for the save itself | 91 | 84 |
| Parts and fetches are hashed on the loop | All servers' ns a byte: up; down | 17.4, 25.5; 4.1, 6.5 | 16.2, 24.1; 4.0, 5.5 |
| Parts share their writes | The same | 16.2, 24.1; 4.0, 5.5 | 16.9, 25.0; 4.1 |

The last gains no processor time. It was kept because a save of 1 to 2 MiB then takes one turn at a hard disk's arm, and not three.

Three changes matter only at full size, and were counted and not timed. Each tick looked at every pack, of which 3 TB has 24,000, and each checkpoint did so
four times. One meta value kept the store ticking for a minute. And some hundred overwrites made the pack that was being filled worth emptying, which reads every row.

## The trailer comes before the reply

It used to be written just after. A test of misplaced sectors then failed under new timing: the process was killed between the two, and the frame's only copy was hit. The hole
had always been there. Closing it adds one write to the page cache to a save's wait. Putting the trailer off until the next frame would have saved that write, and opened the hole for a second.

## Format 4

Neither the shared block nor a logged upload needs a new reader, and 0.3.0 read such logs after a kill in most trials. But it puts the end of such a frame
up to 3.5 kB off, and one run of trials ended with a store that had come up fresh. So it must refuse the folder.

## What lost

| Idea | Result |
|---|---|
| `O_DIRECT` or `RWF_DSYNC` for the log | 215 and 241 µs against 241 for a write and a sync, and 341 against 263 with the trailer |
| The key note through a mapping | 10 µs against 33, but a disk error would kill the server with `SIGBUS` |
| Dropping an upload's pages once they are written (`b50bc69`, removed in `6a3a5ab`) | Uploads took 23 to 31 ns a byte against 23 to 39, and downloads 5.4 to 7.4 against 4.1 to 5.8. The gain is memory that a virtual machine touches for the first time |
| Building a version's tree later, many at a time | Not built. It is a third of `Store.save`, or some 4% of a server's save once the later work is counted, and a wrong delta could no longer be refused |
| Sparing the copies in `net/tcp.py` | Not built. All copying outside the kernel is 2 to 4% of a bulk transfer |
| A cache of records in the process | Not built. A full store takes up to 314 of its 400 MiB. What is left serves as the page cache, which would hold the same records, so the gain would mostly be that of undoing the field's emptying of it |

A wrong guess: that a closed loop of edits would show the checkpoints' gain. A saturated store checkpoints without a pause, so quicker ones only came more often.

## What remains

| Target | Now | Why |
|---|---|---|
| 10 kB for 3 kB of records | 11.1 for the log and the pack; 15 with rows, maps and cleaning | The cells are 2.5 kB and are stored twice, and records go to the log and then to a pack. A young store also writes zeros to grow its log, so in the field's 90 s it still shows about 20 |
| A hard disk 42% busy in the surge | 54 and 55%, against 52 and 58; before the surge 38 and 39, against 44 and 45 | 34 to 38 flushes a second are about 29 points, 17 to 19 reads 18, and seeking back most of the rest. The load and the readers changed between those runs too. Only delaying syncs or reading less would lower it |
| Upload, 3 times the ciphers and hashes | 5.6 and 6.1, against 6.2 for 0.3.0 | In one profile 41% was the kernel getting new pages for its cache, 23% the interpreter, and 13% ciphers and hashes |
| Download, 2.5 times | 4.1 and 4.5, against 4.9 and 5.2 | 41% is the interpreter, at about 400 calls for each fetch, most of them in the transport and in serving. 22% is the kernel |
| A save's time | The store still makes about 90 of a server's 226 calls | No function has a tenth of the store's time |

## A cost that the audit found

Large saves had forced a checkpoint, and so had made the catalog large at once. Without that, a store in its first minute had a catalog of three cells, and the audit's
ten flipped bits in each mirror destroyed it on eight servers of ten. They started empty, although their logs had everything. Replaying a log without a catalog was considered, and
needs a proof that the lost catalog had no rows. Instead, the first label of a generation now has eight spares, which costs a new store 16 kB.

## Opening a full store

On a large grid, a server's cards for history shared a few dozen buckets, so each look-up searched 190 kB. They are now in a sorted table: a look-up takes 5 microseconds in place of 40, and opening them 0.2 s in place of 1.2.
A start also checks only those cells of the log that belong to frames it wants. With 222,000 shares, opening the store fell from 1.65 to about 1.3 s, on a busy machine.
