# The server's store

**Decision:** our own log over copy-on-write packs. This is about format 1; [store-disk.md](store-disk.md) has what
replaced its page trees and index. RocksDB takes more
saves a second on large or many files, and lost on waits, reads and what it can promise.

## The problem

A save must be on disk within about a millisecond, on a file of any size, and a hard disk gives 100 operations a second
for 400 saves. So the acknowledgement can afford one sequential write and no read. A server also keeps several versions
of a share that differ in a few chunks, must give space back, and must never mistake a damaged disk for one that simply
never had a version.

## Options

| Option | Outcome |
|---|---|
| A file for each share, changed in place | Not built. It costs at least one seek a save, and overwrites a saved version. |
| Packs with a SQLite index | Not built. Rows for random files scatter writes, SQLite has no page checksums so rot can make a row quietly absent, and the simulator's disk could not sit under it. |
| RocksDB with blob files | Built behind the same interface: `bench/store_rocksdb.py`, added in `a772d3f5c7d921f0319c167a969eb6668e5e2548` and removed in `671cd947fd33fcc4921a96649d3a70c7275a7bdf`. |
| A log, and everything else in append-only packs | Kept. |

The RocksDB store had an easier job: one line of versions for each file, only the newest readable, no digests, no usage
totals, and tree hashes computed on first use. Its write costs are a lower bound on a real one's.

## Measurements

`bench/store.py SCENARIO [--engine rocksdb]` at the parent of the removal, on 2-core EPYC virtual machines. The two
stores ran alternately on one machine, and a range covers every run: three of each, unless it says otherwise. Megabytes
are those of one server's records. The store is alone here, with no network or validation.

| Scenario | Ours | RocksDB |
|---|---|---|
| `latency`: a lone 4 KiB save on 2 GB, median / p99, ms | 0.24–0.30 / 0.8–1.3 | 0.36–0.57 / 0.7–1.7 |
| A 4 KiB read with its proof, median / p99, ms | 0.14–0.18 / 0.3–0.4 | 0.56–0.73 / 0.9–1.3 |
| `rate`: 4 KiB saves a second, 1 MB file | 16,700–18,100 | 15,000–24,100 |
| The same, 2 GB file | 7,500–7,800 | 15,300–18,300 |
| Whole segments a second, 1 MB file | 5,100–5,500 | 4,200–5,700 |
| The same, 2 GB file | 1,600–2,000 | 2,900–3,300 |
| `steady`: 400 mixed edits a second on 500 files, median / p99 / worst, ms | 0.9–1.0 / 4.6–6.4 / 44–53 | 1.2–1.5 / 3.3–4.3 / 31–63 |
| Device writes, and kilobytes written, for each of those | 2.3, 23–24 | 2.2–2.3, 36–39 |
| `beside`: p99 of small saves alone, then beside an upload, ms | 1.9–2.5, 4.7–5.9 | 3.1–3.5, 16–21 |
| `scattered`: upload, MB/s | 325–348 | 459–544 |
| Sequential read with a cold cache, MB/s | 1,395–1,455 | 156–193 |
| The same after 100,000 scattered edits | 410–649 | 140–203 |
| `day`: 613 MB of records after 300,000 mixed edits, peak / at rest, MB | 1,328–1,392 / 695–705 (two runs) | 1,149 / 869 (one run) |
| `full`: 222,000 shares, first read after a cold start, s (two runs) | 0.05–0.06 | 0.04–0.05 |
| Memory added by then, and after 30,000 saves, MiB | 24, 77–79 | 11–12, 81–83 |
| Saves a second, each to another cold file | 1,330–1,390 | 3,500–3,800 |

`day` is a tenth of a server's day at the peak rate, run flat out. Two more RocksDB runs of it failed the benchmark's
read-back. Our adapter is the likely cause: it does not see a chunk edit that is still in the same unsynced group when a
whole segment replaces it.

With the disk capped at 100 operations a second, one run each, both kept up with 400 saves a second at 0.25 device
writes a save:

| Edits | Ours, median / p99, ms | RocksDB |
|---|---|---|
| 4 KiB, 120 s | 50 / 183 | 47 / 109 |
| Mixed, 60 s | 54 / 198 | 51 / 377 |
| Whole segments, 60 s, before the last tuning | 98 / 327 | 57 / 473 |
| Cold read after 100,000 scattered edits | 101 MB/s; the scenario took under 3 minutes | the scenario had not ended after 8 minutes |

Those runs ended before our cleaner had much to do. On a disk slowed by sleeping (10 ms for each megabyte, and 10 to
30 ms for each sync, in one queue), 400 whole segments a second held for 240 s while it emptied 94 packs and moved
526 MB: p99 84 ms, worst 240 ms.

Under the cap, a store of 222,000 shares with an empty page cache gave its first read after 0.5 s, and after 1.6 s when
it had been killed with 73 files changed since its checkpoint. That time grows with the number of such files. Reading
and then saving a different cold file 30 times a second had a p99 of 182 ms.

At ten times the size (`full --shares 2220000`, 6.2 GB, one run on a busy 32-core machine) the first read took 0.06 s,
with 29 MiB added by then and 80 MiB after the saves.

## Why ours

- The wait of a lone save and the read before it are the main job, and together they take 0.4 ms against 1.1.
- The RocksDB binding held the event loop for the length of each sync (a median lag of 41 ms under the cap, against
  0.2 ms).
- Durable sibling versions would need the same page tree on top of RocksDB, with its own garbage collection.
- Every byte goes through one small `Disk` interface, so the simulator runs the real store, and tests cut the power after
  each write.

The price is 2,900 lines, and checkpoints that run mostly in Python.

## What failed on the way

- **A thread for every sync.** It seemed the only way to keep the loop free. The two wake-ups cost more than a quick
  disk's sync: a lone save's median fell from 0.38 to 0.23 ms once quick syncs ran on the loop (single runs on
  a busy machine). `O_DIRECT` and
  `RWF_DSYNC` made no difference that stood out from the noise. Writing the log's space beforehand did: 112 µs a sync
  against 274 for appending and 260 after `fallocate`.
- **"Four quick syncs mean a quick disk."** A throttled disk is quick until it stalls, and the loop's p99 lag under the
  cap was 21 ms. A stall on the loop now bars it for a hundred times as long, which brought that to 1.4–3.7 ms (12 with
  a cold cache). A single stall still holds up the loop.
- **Syncing an upload every 16 MiB** took small saves' p99 from 3.2 to 9.5 ms. It is now every megabyte while quick saves
  are going on. The ratio is still 1.9 to 2.7.
- **Cleaning half-dead packs under load** copied what was about to die. Waiting for three quarters raised whole-segment
  saves on 2 GB from 1,375 a second, and the peak space of `day` from 1,079 MB, to the figures above.
- **A budget in bytes for superseded versions** forgot that each keeps its file in memory: saves to 30,000 different files
  added 191 MiB. Changed files are now counted too.
- **The full-disk tests** found that the ballast was never synced, that it could grow past the volunteer's limit, and
  that a cleaner which had lacked room did not try
  again after a deletion. 4,000 seeds of the crash test found that logs stayed large after a crash in mid-checkpoint.
- **Breaking the code on purpose** in 13 places left five unnoticed. Three got tests, and one rule was redundant and
  went. The last, the checkpoint's wait for earlier log frames, shows only after two power cuts, and now has a test too.
- **The full-disk test waits out refusals**, so it could not see an early one. A burst of small saves is first refused at
  a quarter of a 12 or 24 MiB disk, and at 71 to 85% in the other cases. A second test now holds those points.
- **Timing only the sync.** A test with a real server on a stalling disk showed that a stall in the *write* stopped the
  event loop every time. Writes are timed too now. A first stall costs what a pause does: at 100 saves a second on a very
  busy machine, p99 was 23–25 ms with one server stuck in a sync and 22–40 ms with it paused (three runs each).

## A cheaper checkpoint

A scattered edit of 2 GB costs the checkpoint one or two pages, whereas a small file's edits overwrite each other in
memory. Commit `084054b611f45d38116f9f049e75dfb5bfcc1779` moved comparing and hashing a page's slots to C, and stopped
cutting up and recopying records. In a sampled profile of whole-segment writes the checkpoint fell from 196 to 100 µs a
write, and its accounting from 39 to 11. The whole server gained much less.

The machine was so busy that the same code varied by half between runs. So we replayed recorded writes to an old and a new
server that shared one core at the same time. CPU for each write, in µs, three runs:

| | Before | After |
|---|---|---|
| 4 KiB, 1 MB | 242, 179, 189 | 244, 180, 188 |
| 4 KiB, 2 GB | 329, 235, 244 | 316, 228, 231 |
| Segment, 1 MB | 548, 396, 608 | 540, 376, 596 |
| Segment, 2 GB | 736, 564, 884 | 704, 536, 804 |
| 4 KiB, each to another cold file of 8 KiB | 402, 573, 420 | 378, 545, 408 |

`bench/one_server.py`, with a core each, as writes a second and µs:

| | Before | After |
|---|---|---|
| Segment, 1 MB | 3,212 (308) | 3,544 (278) |
| Segment, 2 GB | 2,469 (403) | 2,804 (350) |
| 4 KiB, 1 MB | 3,124 (298) | 4,443 (216) |
| 4 KiB, 2 GB | 3,274 (260), 4,176 (238), 5,042 (196), 3,796 (260) | 2,383 (383), 2,799 (331), 4,472 (221), 4,134 (240) |
| `--size 8K --files 5000` | 2,151 (445) | 1,306 (639), beside an upload |

For 4 KiB on 2 GB the new code lost three of those four pairs. It won the one on a quiet machine, and all three on a
shared core. So we claim a gain only for segments.

Tried and dropped, each worth 4% or less: rarer garbage collections, a higher `malloc` mapping threshold, checkpoints of
32 MiB, and hashing already padded blocks (3.1 µs a page against 3.2–3.4). Not built: keeping segments where the log put
them. It would spare their second write, but the log could no longer be overwritten in place, which halves a sync.

## Saves beside an upload

An upload keeps all ten holders busy at the same moments, so no seven are quick. A server now takes parts at 64 MiB of
file a second while another device has made a small request in the last half second. It is a fixed rate because members'
uplinks are a twenty-fifth of it or less. `bench/saves.py --sizes 64M --reads 0 --rate 50 --seconds 12 [--beside 1G]`,
three alternating runs:

| | Median, ms | p99, ms | Upload, MB/s |
|---|---|---|---|
| No upload | 3.0, 2.6, 2.8 | 9.9, 5.7, 14.8 | |
| Not paced | 4.4, 3.8, 4.0 | 12.5, 11.8, 17.2 | 154, 188, 164 |
| Paced | 3.0, 3.0, 3.6 | 6.9, 6.4, 18.7 | 69, 70, 70 |
| Paced at half that rate, 512 MiB, one run | 3.4 | 10.1 | 35 |

A lone `tenfold put` of 512 MiB ran at 143 and 170 MB/s with the pacer, and 183 and 185 with it switched off; a counter
showed that it delayed no part in those runs. On a busier machine the figures were 98 and 110 against 162.

## What still falls short

- A scattered edit still costs the checkpoint a page or two, and a segment is written twice.
  [server-path.md](server-path.md) has the later work on that, and whole saves on a capped disk.
- A save to a cold file costs about twice one to a warm file. It reads an index leaf and a row, and its checkpoint goes
  through four tiers of pages however small the file.
- Scattered edits are never gathered back into order. Readahead hid that here; a real hard disk was not measured.
- One rotten row costs the whole store its right to vouch until it has joined again, and the reopening reads every row.
