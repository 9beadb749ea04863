# The figures of 0.2.0

As that release published them, beside 0.1.0. Later figures are in [the manual](../docs/performance.md).

## The main job

`python -m bench.field peak --seconds 60 --seed N` on 32 cores: 30 servers of which one hangs, 60 households, and 100 saves and 100 reads a
second, twice that for the middle third. Saves come in short sittings, to large files, ledgers, directories and documents.
`--install` ran release 0.1.0 in turn with this one. Cells are median / p99 in ms, for seeds 1, 2 and 3.

| What | 0.2.0 | Times the floor | Target | 0.1.0 |
|---|---|---|---|---|
| The floor | 77/134, 76/127, 77/130 | | | |
| **A save of up to 64 KiB** | **138/509, 125/326, 130/414** | 1.7–1.8 / 2.6–3.8 | 1.4 / 2.5: **missed** | medians 301, 207, 228; 11, 2 and 8% failed |
| Up to 4 KiB at a place that the device knows | 126/393, 113/256, 113/338 | 1.5–1.7 / 2.0–2.9 | p99 1.5: missed | 241, 152, 164; 11, 2, 8% |
| The same as a sitting's first save | 142/437, 121/260, 131/446 | 1.6–1.9 / 2.0–3.4 | p99 1.5: missed | 358, 220, 255; 11, 3, 9% |
| On a device with no connections | 458/1038, 411/560, 407/901 | p99 4.4–7.8 | p99 4: missed | 671/6939, 548/2888, 516/4686 |
| A change to a directory | 125/533, 114/279, 109/386 | 1.4–1.6 / 2.2–4.0 | as a save: p99 met once | 231, 164, 187; 9, 2, 7% |
| A file with two writers | 154/488, 136/339, 148/446 | p99 2.7–3.7 | p99 4: met | 290, 230, 245; 9, 3, 8% |
| A small read | 114/285, 96/173, 99/238 | 1.3–1.5 / 1.4–2.1 | 1.2 / 2: p99 met twice | 157, 120, 125; 11, 3, 10% |
| Operations that failed | none | | none: met | 1,771, 392, 1,437 |
| Hard disks busy, at the ordinary peak | 48–51% | | 35%: missed | 65–67% |

The host was busy during seed 1. The one thread that carries the field's packets was 87 to 94% busy at the doubled peak, which adds to every tail
but not to the floor's. With half as many servers and the same load on each, on 8 cores, it is half idle. Seeds 1, 2 and 4 then gave
126/336, 138/362 and 135/372 ms, a p99 of 2.7 to 3.0 times the floor's. The picture shows the last of these.

![How many saves waited longer than a given time, and the steps in which they waited](field-saves.png)

That run is `peak --servers 15 --rate 50 --households 30 --files 800 --seconds 60 --seed 4 --keep FILE`, and `python -m bench.field.plot` draws it.

Why the save falls short:

- **One round is slower than the floor's.** A holder is away, so the seventh answer is often a far one. Reads queue at the same arm as the
  sync, and an edit sends 25 kB or more where the floor sends 14.
- **About one save in six also has to claim,** which is a second round with a sync. Most of the slowest are these, or wait behind one.
- **A new connection costs two more round trips,** for TCP and TLS.
- **The disks** spend a quarter of their time on syncs. Gathering more saves into each would reach 35%, for about 40 ms more on every save.

[The journal](field-tail.md) has what was tried, and what might come next.

A read that meets a save on its way waits until that [stays](../docs/design.md#reading). On one file with 5 to 10 saves a second, that leaves the
median at 49 ms, and takes the p99 from 0.1.0's 87 ms to 135 (`peak --easy --servers 10 --files 1 --rate 5 --households 4 --seconds 36 --away 0 --unconnected 0 --big 0`, one run).

## A full server on a hard disk

`python -m bench.field ROW --servers 10` on 8 cores, one run each. Full is 222,000 shares.

| What | Row | Target | 0.2.0 | 0.1.0 |
|---|---|---|---|---|
| 33 saves and 33 reads a second, each to an untouched file | `cold` | none fails; p99 ≤ 4× the floor | All confirmed; 304 ms, 3.1× | 19% of saves confirmed |
| Disk reads at each holder, for an operation | `cold` | only to send chunks | 0.56 | 1.55 |
| Served of 268 a second, about twice the capacity; then of 60 in the next 10 s | `overload --shares 0 --size 65536 --files 1500` | 80% of capacity; normal in 10 s | 155; 58 | 41; 8 |
| A full server restarts, having missed saves to 7,320 files | `restart` | counts in 20 s; others' p99 ≤ 1.5× | 16.6 s; 1.28× | Not within 60 s |
| It starts after a kill, or with a bad row | `start` | serves in 10 s; 400 MiB | Listens in 3.4 s, counts in 7; 314 MiB | |
| 400 scattered writes a second, cold, through compaction; the store alone | `scattered` | sustained | Median 44 ms, p99 131. With whole segments, p99 2 s, and cleaning lags | |

The memory is with empty files; real ones and warm caches may take it past 400 MiB. With ten times the shares, `bench/store.py full --shares 2220000`
opens in 19 s on flash and takes 1,878 MiB.

On ten real one-core machines whose disks were capped at 50 reads and 50 writes a second, `python -m bench.scale` ran at `--load 0.011`, which is 33
saves and 33 reads a second. There were 10,000 files, and the page cache was emptied every 10 s. One run each:

| What | 0.2.0 | 0.1.0 |
|---|---|---|
| `peak`; about half of the operations meet an untouched file | All confirmed; saves 201 / 1,961 ms | 8% of saves confirmed |
| The same with even popularity, so that about 86% do | **60% of saves confirmed**, the rest refused as overloaded | |
| `overload`: operations served a second when calm, at twice the saves, and at 14 times | 66, 54, 20 | 14, 9, 9 |
| Back to normal after the surge | In 2 s | Not within 30 s |

## Storms

`python -m bench.field ROW` on 8 cores.

| What | Row | Target | 0.2.0 | 0.1.0 |
|---|---|---|---|---|
| Four holders of a 256 MiB file vanish; the next save. The group has 19,500 other files | `four-holders --servers 16` | 15 s | 16.8 and 13.0 s | 270 s |
| The same for 2 GB, with 2,000 other files | `four-holders --servers 15 --seconds 25 --others 2000 --mib 1900` | 15 s | 13.1 s | |
| 3 of 15 vanish at peak: save p99 from 20 s on | `storm --servers 15 --rate 50 --households 20 --files 750` | 2× calm; none fails | 1.25× and 1.18×; none failed | 3.8× |
| Read p99 meanwhile | the same | 3× calm | 3.6–3.8× for 20 s, then 1.7× | 6.8× |
| Bytes moved for a server that is off for 17 minutes, beside its shares' | `night --servers 14 --households 3 --files 300 --minutes 17` | 5% | 9.7%, with tiny files that are often edited | 333% |

On 900 servers the storm is worse; see [scale.md](../docs/scale.md). `python bench/outages.py NAME` kills processes under 60 files, and reads them:

| Outage | 0.2.0 | 0.1.0, within 30 s |
|---|---|---|
| `five-of-14` stay off after a power cut | all in 0.6 s | none |
| `nine-of-30` stay off | all in 2.2 s | 33 |
| `one-empty`: three of ten are down, and four restart, one of them empty | all in 0.6 s | none |

## Trees and uploads

With `--easy`, every server is 40 ms away and has flash. The tree has about 1,400 files, and each figure is one run.

| What | Row | Target | 0.2.0 | 0.1.0 |
|---|---|---|---|---|
| `tenfold cp -r`: up; again, unchanged; down | `commands --easy` | again: 5 s | 23; 2.7; 6.7 s | 26; 27; 8.6 s |
| `tenfold rm -r` | the same | | 8.8 s | 32 s |
| One `put`; `rm`; `mv` to another directory | the same | | 0.63; 0.76; 1.16 s | 0.59; 0.69; 0.87 s |
| rclone over WebDAV | `webdav tree --easy` | 150 s | 191 s; 141 with `--transfers 16` | |
| A `PUT` of 230 MB | `webdav large --easy` | once | 314 s, 767 MB sent | |

## Loopback

Ten servers of a [local grid](../docs/local-grid.md) and one device, on 32 cores. Each release ran three times, in turn, on a machine that grew slower, so the
ranges are wide. The floor's median was 1.2 to 1.6 ms. Ceph 16, coded 3+7 without encryption, ran once, beside the fastest run of 0.2.0. The scripts are in
`bench/`, and `targets.py` runs them all.

| What | Command | 0.2.0 | 0.1.0 | Ceph | Target |
|---|---|---|---|---|---|
| A 4 KiB save, back to back: median; p99 in ms | `saves.py --sizes 64M --reads 0 --rate 0` | 3.3–5.0; 4.9–7.8 | 2.8–3.1; 4.0–4.6 | 5.3; 8.0 | Ahead of Ceph: met |
| The same at 50 a second | `… --rate 50` | 6.2–7.6; 12–17 | 4.1–5.5; 7.6–12 | 6.1; 9.7 | Ahead of Ceph, and at most a quarter slower: missed |
| Saves for each CPU-second of the servers: back to back; at 50 a second | the same | 55–87; 42–51 | 86–101; 70–94 | 46; 43 | Ahead of Ceph: met, then level |
| p99 after three of ten are paused | `… --rate 0 --fault pause` | 6.2–8.6 | 4.1–5.3 | | 1.5× calm: met |
| Durable writes a second on one server core | `one_server.py --size 64M` | 2,090–2,830 | 2,430–4,020 | | 3,000: missed |
| Upload of 1 GiB, MB/s | `bulk.py --size 1G` | 126–152 | 159–165 | | 150: met once |
| Download | the same | 309–372 | 499–669 | | 400: missed |
| Eight devices appending to one ledger, a second | `rivals.py` | 278–349 | 318–440 | | |

The file's size matters little. On 8 cores, `saves.py --sizes 1M,16M,128M,1G,2G --rate 0 --reads 0.3` gave save medians of 4.7, 5.1, 5.5, 5.6 and 5.5 ms.
Tahoe-LAFS 1.20, which does not sync, takes 60 ms at 1 MiB and 902 ms at 1 GiB on the larger machine.

Loopback pays for the field. A save now sends its notice at once, asks a fifth server for chunks, keeps a cache, and has its state logged twice. TLS is the standard
library's, which hands over one record for each call. The profiles are flat.

## Repair

`bench/repair.py` on a busy machine, one run each. Bytes are counted on the rebuilding server's TCP connections.

| What | Command | Target | Measured |
|---|---|---|---|
| Rebuilding a share | `rebuild --size 8MiB`, `256MiB` | ≤ 1.1× the file + 16 KiB | 1.095× and 1.091× |
| A server returns after ten edits | `return --size 256MiB --edits 10` | only what changed | 107 KB for 41 KB changed |

`bench/damage.py` spoils random sectors of every file on all ten disks at once, under a 64 MiB file and a hundred small ones.

| Sectors spoilt | Chunks that chance leaves with under three records | Files lost |
|---|---|---|
| 0.3%, 1%, 3%, 6% | 0.001 or fewer | none |
| 10% | 0.06 | one file, in one run of three |
| 15% | 1.2 | one |

## Front ends

`bench/frontends.py --rounds 1 --sizes 1M,512M` on loopback and 8 cores, one operation at a time: the medians of one run.

| Milliseconds | async API | blocking API | fsspec | command line | mount | WebDAV |
|---|---|---|---|---|---|---|
| 1M: upload | 40 | 46 | 43 | 283 | 79 | 74 |
| 1M: 4 KiB write | 4.1 | 4.3 | 4.6 | 245 | 6.0 | - |
| 1M: 4 KiB read | 1.0 | 1.2 | 1.3 | 268 | 0.1 | 5.7 |
| 1M: whole file, 4 KiB changed | 12 | 16 | 12 | 274 | 30 | 27 |
| 1M: download | 7 | 7 | 5 | 278 | 10 | 23 |
| 512M: upload | 3,720 | 4,970 | 6,080 | 5,240 | 5,720 | 5,460 |
| 512M: 4 KiB write | 5.3 | 5.9 | 5.6 | 238 | 6.2 | - |
| 512M: 4 KiB read | 1.1 | 1.6 | 2.2 | 232 | 1.0 | 6.6 |
| 512M: whole file, 4 KiB changed | 1,160 | 1,250 | 3,560 | 1,420 | 3,280 | 2,930 |
| 512M: download | 2,980 | 2,410 | 1,690 | 1,650 | 1,500 | 2,010 |

Half of a small command's time goes on starting Python and its libraries (`bench/commands.py`). The mount reads the version that it opened, so its small
reads need no quorum.

## 900 servers

900 servers ran on 36 virtual machines (8 AMD EPYC cores, 32 GiB and one virtual disk each), and 2,000 devices on 25 more (4 cores each). From the
devices, 33% of the servers were 28 ms away, 36% 50, 25% 100 and 6% 250, with 0.2 to 1% of packets lost each way. Between two servers it was the sum of theirs.
Bandwidth was not capped, and the disks were not hard disks. The network was a user-space tunnel, which used some of those cores. TLS, validation and
fsync were on, with default settings. The scenario was `long-storm`, and **the history checker found nothing**.

| Calm | Saves: median / p99 ms | Reads | Confirmed | Servers' cores |
|---|---|---|---|---|
| 1,500 saves and 1,500 reads a second | 118 / 574 | 58 / 317 | All | 94 |
| 3,000 and 3,000. The record of 13% of them was lost, when two machines ran out of memory later | 109 / 510 | 54 / 311 | All | 102 |
| About 2,800 and 2,800, probably on busier hosts. The record of 2,350 and 2,370 is left | 138 / 1,040 | 76 / 379 | 99.97% of saves | 133 |

A save on a device with no connections took 293 / 1,061 ms in the first of these. The target for a LAN, a save p99 of 50 ms, was not measured with this release.

### The storm

135 servers picked at random are paused, so they close nothing and answer nothing. Then 81 of them return: a third each with current, old and empty
disks. Last, the keeper revokes the other 54. This run had `--load 0.5 --pace 0.7`, and read all 100,000 files back.

![Save p99, saves confirmed, and files by number of shares through a storm](scale-0.2.0-storm.png)

| Phase | Saves: median / p99 ms | Confirmed | Reads |
|---|---|---|---|
| The first 21 s | 168 / 8,831; files that keep seven holders, 165 / 1,243 | All | 105 / 3,154 |
| The next 105 s | 144 / 1,486, which is 2.6 times calm. The target is 2 | All | 103 / 647 |
| Servers return, 42 s | 144 / 1,082 | All | 103 / 598 |
| After the revocation, 168 s | 179 / among the failures | **98.6%** | 109 / 14,204; 99.7% confirmed |

- **The revocation overloads the grid.** Every stand-in copies at once, with no limit on bandwidth, and every device works out the new placement. Most failures were refusals for overload.
  The counts of shares dip meanwhile, probably because slow servers miss the count.
- **Repair had not finished** when the run ended: 94% of the files showed ten shares, and 4% nine. About 1.3% showed fewer than seven to a count that waits
  only 1.5 s for new connections. All of those were then read whole.
- **At the full load the storm is not handled.** Each of the harness's processes has twenty devices, and they fell behind by seconds. In two runs the save p99 was
  over a minute, and up to 4% of saves failed. Two faults that these showed have been mended, and the full load has not been run since.

