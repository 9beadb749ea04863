# Figures of 0.3.0 to 0.5.0

These rows were measured with commits shortly before 0.4.0, or with † 0.3.0, unless a column says otherwise. A save then took one round trip and one sync less.

## The busy server

`python -m bench.field busy --easy --servers 10 --server-cores 10 --files 100 --largest 16000000 --seconds 24` on 16 cores. Each server has one core, and takes 400 partial writes a second while devices make 100 reads. One
pauses, and later one restarts. Most edits first fetch their chunks, so they take two round trips of 40 ms. Small saves' p99:

| | Target | 0.4.0 | 0.3.0 |
|---|---|---|---|
| One core each | 150 ms | 141, 143 ms; 16 s | 627, 1,635 ms; 17 s |
| With a third of it taken (`--taken 0.33`) | 300 ms | 166, 269 ms; over 1% failed | 3.5, 5.9; 23 s |

In each release's worst run the machine's host withheld processor time: 100 s of it from 0.4.0, where 11 and 275 operations failed, and 63 s from 0.3.0, where none did.
With whole segments (`--segments --rate 100 --server-cores 5`, on 8 cores) the field itself is overloaded: the p99 is 1.3 to 4.9 s, and with 0.3.0 2.2 to 12 s.

## Under pressure

`python -m bench.field ROW`, each on a machine of its own with 8 cores. The hosts were busy, so runs of one row differ widely.

| What | Row | Target | 0.4.0 | 0.3.0 |
|---|---|---|---|---|
| Small saves' p99 beside another device's large ones. Alone it is about 75 ms | `neighbour --easy --servers 12` | 1.5× alone | 112, 117, 120, 136, 140, 589 ms: missed. These had `--seconds 24` and other seeds | 108, 121, 170 ms |
| No packet gets through for 3 s: seconds until normal. None fails | `blackout --servers 15 --rate 50 --households 30 --files 400` | 1 | 2, 1, 2 | 6, 7, 6 |
| 20 servers share 2 cores: save p99 | `two-cores` | none fails; 4× the floor | None failed; 13, 5.2 and 3.2×. **0.6.0 misses it:** 27, 34 and 23×, with `--largest 2000000 --seconds 30`. None failed there, and 0.1% on a starved host | 49, 1,172 and no operations failed; 3.5 s at best |
| 30 servers and all devices share 8 cores: saves that fail | `peak --files 400 --seconds 45` | none | 1.2 and 3.2%: **missed**. None in seven runs on other hosts | 22, 25 and 18% |
| The first save after every socket is forgotten † | `reach --servers 15 --seconds 30` | 3 s | | 384 / 2,462 ms |
| Four holders are out of this device's reach † | the same | p99 1 s | | 205 / 426 ms. The first save 1.5 / 6.2 s, and a new process 1.0 / 1.9 s: missed |

## Large saves and awkward lines

`python -m bench.field large --easy --servers 10`, at 20 Mbit/s and 40 ms. The limit is the time of seven shares and one round trip. Each run's median, in ms:

| A save, once its streams are open | Limit | Target | 0.4.0 | 0.3.0 |
|---|---|---|---|---|
| One whole segment | 172 | 210 | 192, 194, 193 | 248, 244, 247 |
| 1 MiB | 1,097 | 1,250 | 1,243 in one run | 1,710, 1,712, 1,706 |

`python -m bench.field lines --easy --servers 10` has real TCP flows and queues. One run each:

| What | Target | 0.4.0 | 0.3.0 |
|---|---|---|---|
| An upload's share of 20 Mbit/s, behind a CUBIC flow that began first | 0.25 | 0.57 | 0.06 |
| Its share of an idle line of 100, 300 and 1,000 Mbit/s | 0.9 | 0.9, 0.9 and 0.8 | |
| `cp -r` of 200 files of 60 kB, down a line of 5 Mbit/s | all arrive | All, in 36 s | 58 arrived |
| A save's median where full datagrams vanish | as over TCP | Under 0.1 s | 1.1 s |

## A full server on a hard disk †

`python -m bench.field ROW --servers 10` on 8 cores, one run each. Full is 222,000 shares.

| What | Row | Target | Measured |
|---|---|---|---|
| 33 saves and 33 reads a second, each to an untouched file | `cold` | none fails; p99 ≤ 4× the floor | All confirmed; 297 ms, 3.0×. A holder reads its disk 0.74 times for each |
| Served of 268 a second, about twice the capacity; then of 60 | `overload --shares 0 --size 65536 --files 1500` | 80% of capacity; normal in 10 s | 192; 58. The p99 is still 11 s after 10 s: missed |
| A full server restarts, having missed saves | `restart` | counts in 20 s; others' p99 ≤ 1.5× | 12.2 s; 1.1× |
| It starts after a kill, or with a bad row | `start` | serves in 10 s; 400 MiB | Listens in 4.6 s, counts in 9.6; 310 MiB |
| 400 scattered writes a second, cold, through compaction; the store alone | `scattered` | sustained | Median 34 ms, p99 123 |

These rows are from before rows were kept on disk, which adds a read for each cold file. The store of a full server now starts in under 100 MiB (`bench/many_files.py`).

## Storms

`python -m bench.field ROW` on 8 cores. [Another entry](a-thousand-servers.md#the-storm) has larger ones.

| What | Row | Target | Measured |
|---|---|---|---|
| Four holders of a 256 MiB file vanish; the next save | `four-holders --servers 15 --seconds 25 --others 2000` | 15 s | 12.3, 14.7 and 14.1 s |
| 3 of 15 vanish at peak: save p99 from 20 s on | `storm --servers 15 --rate 50 --households 20 --files 750` | 2× calm; none fails | 0.98, 0.99 and 1.15×; none failed. In the first 20 s, 0.3, 1.9 and 0.3 s |
| Bytes moved for a server that is off for 17 minutes, beside its shares' † | `night --servers 14 --households 3 --files 300 --minutes 17` | 5% | 3.7% |

`python bench/outages.py NAME` kills processes under 60 files, and reads them:

| Outage | All are read in † |
|---|---|
| `five-of-14` stay off after a power cut | 1.2 s |
| `nine-of-30` stay off | 3.6 s |
| `one-empty`: three of ten are down, and four restart, one of them empty | 1.0 s |

## Insertions, trees and uploads

`python -m bench.field ROW --easy --servers 10` on 8 cores. With `--easy`, every server is 40 ms away and has flash.

| What | Row | Target | Measured |
|---|---|---|---|
| A new device saves a 50 MB notebook whole, with one character inserted † | `insertions notebook` | 1.5 s; 0.3 MB sent | 0.77 s; 0.16 MB |
| The same for a row in a 10 MB table † | `insertions csv` | 0.5 s; 0.1 MB | 0.35 s; 0.08 MB |
| Three scattered changes to 30 MB † | `insertions scattered` | 0.5 MB sent, 1.5 received | 0.19 and 0.65 MB |
| 100 bytes inserted in 2 GB, beside a save in place: just read; elsewhere † | `insertions large` | 1.25× | 69 and 55 ms; 112 and 99 |
| A new device's small read of that file: before any insertion; after many † | the same | | 44 ms; 128 |
| 64 files of 1 MB at once, with `cp -r` and fsspec † | `many-files cp fsspec` | all arrive; a tenth sent twice | All, in 116 and 111 s; 1.07 times their shares' bytes |
| `tenfold cp -r` of 1,400 files: up; again, unchanged; down | `commands` | again: 5 s | 25; 3.1; 8.0 s |
| `tenfold rm -r`, into the trash | the same | | 0.7 s |
| One `put`; `rm`; `mv` to another directory | the same | | 0.49; 0.70; 0.98 s |

The row `webdav` times rclone, and has not been run with this release.

## Loopback

Ten servers of a [local grid](../docs/local-grid.md) and one device. Each release ran three times. The scripts are in `bench/`, and `targets.py` runs them all. On 32 cores:

| What | Command | 0.5.0 | 0.4.0 | Target |
|---|---|---|---|---|
| A 4 KiB save, back to back: median; p99 in ms | `saves.py --sizes 64M --reads 0 --rate 0 --seconds 5` | 4.7–6.2; 7.1–10 | 3.0–4.0; 4.6–6.1 | |
| Its processor time on a server; on the device, in ms | the same | 1.5–2.0; 3.6–4.8 | 0.9–1.1; 2.3–3.0 | |
| A 4 KiB read: median; p99 | `… --reads 1` | 1.1; 2.2–2.4 | 1.0–1.1; 1.8–2.5 | |
| Upload of 256 MiB, MB/s | `bulk.py --size 256M` | 95–103 | 95–105 | 150: missed |
| Saving it whole again, with a line added | the same | 205–211 | 177–222 | |
| Download, which now codes each chunk again to check it | the same | 217–246 | 288–328 | 550: missed |

On 8 cores:

| What | Command | 0.4.0 | 0.3.0 | Target |
|---|---|---|---|---|
| A 4 KiB save at 50 a second: median; p99 in ms | `saves.py --sizes 64M --reads 0 --rate 50` | 6.1–7.6; 13–15 | 7.7–8.7; 15–19 | 3.5; 8: missed |
| Durable writes a second on one server core | `one_server.py --size 64M --writes 5000` | 3,350–3,720 | 2,690–2,790 | 3,600: met in one run of three. The further aim of 6,000 is missed |

Ceph 16, coded 3+7 without encryption, ran once on another day with 32 cores. It took 5.3; 8.0 ms back to back, and 6.1; 9.7 at 50 a second.

The file's size matters little. With 0.3.0, `saves.py --sizes 1M,16M,128M,1G,2G --rate 0 --reads 0.3` gave save medians of 3.9, 4.5, 4.5, 4.6 and 4.7 ms, and
eight devices appended to one ledger 194 times a second (`rivals.py`). Tahoe-LAFS 1.20, which does not sync, takes 60 ms at 1 MiB and 902 ms at 1 GiB on the larger machine.

## Repair †

`bench/repair.py` on 8 cores, one run each. Bytes are those that the rebuilding server sends and receives.

| What | Command | Target | Measured |
|---|---|---|---|
| Rebuilding a share | `rebuild --size 8MiB`, `256MiB` | ≤ 1.1× the file + 16 KiB | 1.112× and 1.108×: missed |
| A server returns after ten edits | `return --size 256MiB --edits 10` | only what changed | 123 KB for 41 KB changed |

`bench/damage.py` spoils random sectors of every file on all ten disks at once, under a 64 MiB file and a hundred small ones. With 0.3%, 1%, 3% and 10% of
the sectors spoilt, no file was lost, and all had ten shares again within 23 s. At 10%, chance leaves some chunk with under three records in one run of 17.

## Front ends

`bench/frontends.py --rounds 1 --sizes 1M,128M` on loopback and 8 cores, one operation at a time: the medians of the last of three runs. In the others, small writes took up to a sixth longer, and bulk up to 1.8 times as long.

| Milliseconds | async API | blocking API | fsspec | command line | mount | WebDAV |
|---|---|---|---|---|---|---|
| 1M: upload | 71 | 75 | 52 | 305 | 93 | 104 |
| 1M: 4 KiB write | 3.0 | 3.3 | 3.5 | 250 | 3.8 | - |
| 1M: 4 KiB read | 0.8 | 0.9 | 1.0 | 245 | 0.1 | 4.9 |
| 1M: whole file, 4 KiB changed | 9 | 9 | 11 | 248 | 17 | 28 |
| 1M: download | 5 | 6 | 5 | 258 | 7 | 24 |
| 128M: upload | 1,280 | 1,420 | 1,530 | 1,750 | 1,800 | 1,730 |
| 128M: 4 KiB write | 3.8 | 3.9 | 4.0 | 258 | 4.0 | - |
| 128M: 4 KiB read | 0.9 | 1.2 | 1.5 | 237 | 0.7 | 4.4 |
| 128M: whole file, 4 KiB changed | 460 | 520 | 1,200 | 750 | 1,430 | 1,160 |
| 128M: download | 480 | 500 | 280 | 870 | 450 | 310 |

Half of a small command's time goes on starting Python and its libraries (`bench/commands.py`). The mount reads the version that it opened, so its small
reads need no quorum.

## 0.7.0 beside 0.6.0

The two releases ran in turn on 32 cores of a busy host, three times each. Cells are the median of the runs' medians / of their p99s, with the range of the medians. No operation failed, and two of the six runs in the field were starved. 0.7.0 makes one more sync for each save, which is within the noise here. An earlier set of runs gave it 2 ms on loopback.

| What | 0.6.0, ms | 0.7.0, ms |
|---|---|---|
| A save in [the field](../docs/performance.md#the-field): `python -m bench.field.pool --servers 15 --away 1 --mix aged --seeds 41 --seconds 21` | 232 / 455 (218 to 241) | 225 / 405 (218 to 230) |
| A save on loopback: `bench/saves.py --sizes 1M,128M --rate 0 --reads 0.3 --seconds 8` | 7.5 / 11.8 (6.5 to 9.8) | 7.2 / 12.6 (6.4 to 8.2) |
| A read in that run | 2.0 / 3.5 (1.7 to 2.3) | 2.0 / 3.1 (1.6 to 2.0) |
