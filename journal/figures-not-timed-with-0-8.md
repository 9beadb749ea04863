# Figures that were not timed again with 0.8.0

These stood in [the manual](../docs/performance.md), which has the method, until it was cut down to current figures. All were measured with 0.7.0 or earlier.
Unless they say otherwise, rows are of one run, at commits shortly before 0.6.0. **Bold figures missed their target.** [Still earlier ones](figures-before-0-6.md) have a page of their own.

## Other loads

`python bench/targets.py GROUP` runs a group's rows side by side on 32 cores, and has each one's command. In *easy* rows every server is 40 ms away and has flash.

| Group | What | Target | Measured |
|---|---|---|---|
| `ledgers`, easy | 100 devices append to one file once: the last ends after | 1 s | 0.71 s |
| | The same without pause | 200 a second; p99 1 s | 296; 0.69 s |
| `lines` | Small saves' p99 beside another device's large ones, easy | 1.5 times that alone | **325 ms**, and 112 alone |
| | No packet gets through for 3 s | None fails; normal in 1 s | None; 1 s |
| | A save of 128 KiB; of 1 MiB, easy. Seven shares take 172 and 1,097 ms | 210; 1,250 ms | **245; 1,429 ms** |
| | Bytes on the uplink for each byte of a save of 3; 11; 70 MB | 1.5 | **2.45; 1.57**; 1.12 |
| `storms` | Saves to untouched files on servers with 222,000 shares: p99 | 4 floors | **6.8** (643 ms) |
| | Four holders of a 256 MiB file vanish: the next save | 10 s | 9.8 s |
| | 3 of 15 servers vanish: the p99 of saves; of reads, from 20 s on | Twice the calm one; none fails | 1.6; 1.8; none |
| | A server refills beside saves, on a machine that was short of time | 4 MB/s; p99 within 1.25 times | 6.0 MB/s; 1.03 |
| `ways` | One writer's 156 scattered edits a second on 8 cores: p99, easy | 0.5 s | **0.92 s**. With 32 cores: **0.58**, 0.43, 0.46 |
| | A small save's median by the API, with a cap; a path | | 162; 220 ms |
| | On a mount, with the file open; with its opening | | 157; 309 ms |
| | In a synced folder; by a command | | 337; 570 to 810 ms |
| | A new device saves a 50 MB notebook whole, with one character inserted, easy | 1.5 s; 0.3 MB | 0.72 s; 0.12 MB |
| | `cp -r` of 1,400 files: up; unchanged; down; then `rm -r`, easy | Unchanged: 5 s | 25; 3.3; 7.7; 4.7 s |
| `full` | Hard disks are offered 268 operations a second, twice their capacity | 80% of capacity; normal in 10 s | 173 are served; **the p99 is 9 s after 10 s** |
| `awkward` | The first save after every socket is forgotten: p99 | 3 s | 0.38 s |
| | Four holders are out of this device's reach: p99; the first save | 1 s | 0.61; **2.1 s** |
| | An upload's share of 20 Mbit/s behind a CUBIC flow; of an idle line, on a busy machine | 0.25; 0.9 | 0.33; **0.75 to 0.89** |

With 30% of the servers [closed](closed-servers.md#in-the-field), a small save's p99 is **1.37** times that with none; the target is 1.25.
While a large save is passed on, small saves to the same hard disks take about 30 ms longer. While three of a file's holders refill over thin uplinks, its saves take about 50 ms longer.

## Processor time

A saturated save took a server 830 to 930 µs, and a read took a server 410 to 500 µs and the device 1,900 to 2,510.

## Loopback

Ten servers of a [local grid](../docs/local-grid.md) and one device, on 32 cores. The scripts are in `bench/`.

| What | Command | Target | Measured |
|---|---|---|---|
| A 4 KiB save, back to back: median; p99 | `saves.py --sizes 64M --reads 0 --rate 0` | | 5.3; 7.3 ms |
| At 50 a second | `… --rate 50` | 3.5; 8 ms | **8.1; 19 ms** |
| Upload; saving it whole again; download, in MB/s | `bulk.py` | 150; none; 550 | **107**; 218; **446** |
| Eight devices append to one ledger | `rivals.py` | | 740 a second |

In turn with [the first baseline](baseline.md), `3eaa5bd`, whose saves had one round, `saves.py --sizes 1M,128M --rate 0 --reads 0.3 --seconds 8` gives 5.5; 8.0 ms for a save, against 4.0; 6.4.
A read takes 1.6; 2.5 ms, against 1.5; 2.4. Those are medians of three runs, in which the saves' medians were 4.8 to 5.9 and 3.8 to 4.1.

On another day, Ceph 16, coded 3+7 without encryption, took 5.3; 8.0 ms back to back, and 6.1; 9.7 at 50 a second. Tahoe-LAFS 1.20, which does not sync, took 60 ms at 1 MiB and 902 ms at 1 GiB.

## Repair and outages

| What | Command | Target | Measured |
|---|---|---|---|
| Traffic for rebuilding a share | `repair.py rebuild --size 8MiB`, `256MiB` | 1.1 times the file | **1.114; 1.109** |
| A server returns after ten edits | `repair.py return --size 256MiB --edits 10` | Only what changed | 131 kB for 41 kB |
| 60 files are read after a power cut, with 5 of 14 servers off; 9 of 30 | `outages.py five-of-14`, `nine-of-30` | | 0.9; 3.5 s |
| 1%; 10% of the sectors of all ten disks are spoilt: 101 files have ten shares after | `damage.py 0.01 0.1` | None is lost | 10; 16 s |

At 10%, chance leaves some chunk with under three records in one run of 17.

## Front ends

`bench/frontends.py --rounds 1 --sizes 1M,128M` on loopback, one operation at a time. Medians:

| Milliseconds | async API | blocking API | fsspec | command line | mount | WebDAV |
|---|---|---|---|---|---|---|
| 1M: upload | 85 | 118 | 70 | 449 | 108 | 169 |
| 1M: 4 KiB write | 4.6 | 5.5 | 5.3 | 249 | 5.0 | - |
| 1M: 4 KiB read | 0.7 | 1.1 | 1.0 | 239 | 0.1 | 3.7 |
| 1M: whole file, 4 KiB changed | 17 | 21 | 12 | 308 | 37 | 36 |
| 1M: download | 7 | 26 | 6 | 300 | 12 | 30 |
| 128M: upload | 1,499 | 1,449 | 1,557 | 1,816 | 1,954 | 1,564 |
| 128M: 4 KiB write | 4.9 | 5.2 | 5.7 | 299 | 6.8 | - |
| 128M: 4 KiB read | 1.0 | 1.1 | 1.7 | 362 | 0.9 | 3.7 |
| 128M: whole file, 4 KiB changed | 637 | 651 | 931 | 1,121 | 1,044 | 1,073 |
| 128M: download | 573 | 468 | 394 | 630 | 575 | 501 |

Half of a small command's time goes on starting Python and its libraries (`bench/commands.py`). The mount reads the version that it opened, so its small
reads need no quorum.

## A mount on a home line

On a home line, a program waits one round trip for each file's open, for each `stat` and for each symlink, and several for each change.

`python -m bench.field programs --easy --servers 12` times this table. The household's line is 100 Mbit/s down and 20 up, and
every server is 40 ms away and has flash. It is one run, on a busy machine with 32 cores. Repeated saves are medians.

| What | Takes |
|---|---|
| One byte of 20 MB changes: write a new file, sync, rename | 32 s, 76 MB sent |
| vim opens and saves a small file | 5.7 s |
| A SQLite commit: back to back; after a pause; two devices in turn | 1.1; 1.1; 1.7 s |
| `cp -r` or `rm -r` of small files, for each | 270 or 310 ms |
| `rsync -a` of an unchanged tree, for each file | 98 ms |
| Reading a tree again, for each file | 100 ms |
| `git status`; `git commit`, with 550 files | 35; 44 s |

## The app's pages

`python -m bench.app --symlinks` makes 100,000 names, half of them in one directory and the rest in 1,000. Nine in ten are symlinks.
These are medians of three, on loopback, on a machine with twice as much work as its 32 cores.

| Page | Takes |
|---|---|
| Status | 7 ms |
| A directory of 50 files | 0.12 s |
| The directory of 50,000 | 1.0 s; then 23 ms for another page of it, and 43 ms for a search |
| The list under Trash or Sharing | 7.4 s |

## Synced folders

    python -m bench.field synced notebook table note git train --only tenfold --easy --servers 10 --jupyter PYTHON

That needs root, `vim`, `git`, and a Python that has `jupyter-server`. Two households on 100/20 Mbit/s lines sync one
folder, and the servers are 40 ms away. Times run from the program's last write, and are medians of three on ten quiet cores. "On the grid" is when a third
household saw the version.

| A member | On the grid | In the other folder | Sent | Received there |
|---|---|---|---|---|
| Adds a character to a 50 MB notebook, and Jupyter saves | 0.83 s | 1.7 s | 0.12 MB | 1.7 MB |
| Inserts a row in a 10 MB CSV with vim | 0.45 s | 0.97 s | 0.09 MB | 0.41 MB |
| Adds a line to a small file with vim | 0.28 s | 0.65 s | 0.07 MB | 0.06 MB |
| Commits one of 750 files with git | | 2.2 s | 0.92 MB | 0.69 MB |
| Edits for a minute with no network, one file at the same time as a colleague | | All three versions, 6.5 s after the network is back (one run) | | |

With 100,000 files of 3.3 kB, on loopback, on a busy machine (`python -m bench.folders --files 100000 --syncthing PROGRAM`, three runs):

| | Tenfold | Syncthing 2.0 |
|---|---|---|
| Nine edits arrive after a start | 5.9 to 7.8 s; 1.5 to 1.9 MB, before any check in the background | 32 to 46 s; 0.05 MB |
| Processor time of that start | 5.9 to 7.1 s | 26 to 31 s |
| One edit reaches the other folder | 0.2 to 0.6 s | 2.4 to 3.3 s |
| Processor time of both devices for it | 0.24 to 0.28 s | 0.67 to 0.87 s; 0.08 in an earlier run with 50,000 |
| Memory | 230 MB; 530 after reading every file | 60 to 84 MB |
| `usage`; `trash list` | 0.6 to 0.8 s; 20 to 29 s | |

On a quiet machine, until the other household has the result (`python -m bench.field synced ROW`, three runs):

| | Row | Tenfold | Sent for each file | Syncthing |
|---|---|---|---|---|
| 2,000 new files in 80 directories | `many --easy --servers 10` | 46 to 52 s | 34 kB | 11 to 14 s; 3.5 kB |
| 200 moves | `moves --servers 15` | 6.5 to 6.6 s | 37 kB | |
| 200 deletions | the same | 4.0 to 5.5 s | 15 kB | |
| 200 restores by one command | `restores --servers 15` | 8.2 to 8.6 s | | |

## Audits

In simulation, one of ten servers that had lost 1% of its files was named after 0.2 to 2.1 days' audits, in 20 runs. A server with fewer groups than its fellows is audited less often. `python -m model.audits` checks the rules.
