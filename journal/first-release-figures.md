# The figures of release 0.1.0

These were the pages of measurements when it was released. They are kept for comparison. The commands are those of that release.


Figures for one file, one device and one server. [scale.md](../docs/scale.md) has those for 900 servers.

Unless a row says otherwise, they come from an otherwise idle virtual machine with 32 AMD EPYC cores and one virtual
disk, Python 3.11, and a [local grid](../docs/local-grid.md) of ten servers with TLS, validation and fsync on. A range covers three
runs. Data is fresh, offsets are random and unaligned, every answer is checked, and every operation was confirmed.
Commands are in `bench/`, and run after `make setup` with `.venv/bin` on the path. `targets.py` runs the first two tables.
They are of commit `2ccece9`. Rows of six or nine runs include `c7dedbe`, which changes only what follows a fault.

The *floor* is ten bare processes that each append 43,700 bytes and sync, timed to the seventh answer, back to back,
in the same run.

### A 4 KiB save and read, by file size


`saves.py --sizes 1M,16M,128M,1G,2G --rate 0 --reads 0.3 --seconds 15`, back to back like the floor, whose median was
1.18–1.68 ms and p99 1.58–2.26. Tahoe-LAFS 1.20 (MDMF, which does not sync) ran once, 20 operations at each size,
straight after the first run. The picture shows that run, which was also the fastest.

| Milliseconds | 1 MiB | 16 MiB | 128 MiB | 1 GiB | 2 GiB |
|---|---|---|---|---|---|
| Save, median | 2.14–3.19 | 2.29–3.39 | 2.35–3.49 | 2.37–3.57 | 2.41–3.58 |
| Save, p99 | 3.0–4.9 | 3.2–5.3 | 3.2–5.8 | 3.3–5.4 | 3.6–5.4 |
| Read, median | 0.99–1.46 | 0.99–1.44 | 1.00–1.49 | 0.99–1.43 | 1.04–1.48 |
| Tahoe-LAFS: edit, median / worst | 60 / 78 | 75 / 101 | 156 / 215 | 902 / 1,294 | |
| Tahoe-LAFS: read, median | 18 | 22 | 43 | 198 | |

### Against the targets

In these runs the floor's median was 1.12–1.62 ms and its p99 1.49–2.20, or 1.41–1.77 with seven servers. Before the last
run of the far rows the host was slow, and the floor was 2.07 and 4.02. `saves.py` ran with `--sizes 64M --reads 0 --rate 0`
and the options shown.

| What | Command | Target | Measured | Met |
|---|---|---|---|---|
| Warm save, back to back; six runs | `saves.py` | median ≤ 2× floor | 2.35–2.79 ms, 1.67–1.95×. In the table above, 1.7–2.3× | At the edge |
| | | p99 ≤ 5× | 3.3–3.9 ms, 1.8–2.0× | Yes |
| Warm save, open loop; six runs | `--rate 50` | median ≤ 2× | 4.2–5.2 ms, 2.8–4.1× | No |
| | | p99 ≤ 5× | 8.3–9.9 ms, 4.0–5.2× | In five runs of six |
| The same beside reads, four files of uneven popularity | `--files 4 --rate 200 --reads 0.5` | the same | median 4.4–5.3 ms; p99 10.3–12.5, 5.7–7.5× | No |
| Three of ten paused in mid-run | `--fault pause` | p99 ≤ 1.5× ours | 4.1–4.8 ms, 1.07–1.46×; the slowest save 8–24 | Yes |
| Three killed | `--fault kill` | the same | 3.9–5.4 ms, 1.11–1.65×; the slowest 8–13 | In two runs of three |
| Beside another device's upload | `--rate 50 --beside 768M` | p99 ≤ 2× usual | 10.0–13.1 ms, 1.1–1.6×. The upload slows to 56–61 MB/s | Yes |
| 40 ms round trip, 20 Mbit/s up | `--link 40,20,0` | p99 ≤ 110 ms, ≤ 50 KB | 99–106 ms, 40.4 KB | Yes |
| The same, place just read | `… --read-first` | p99 ≤ 60 ms | 56.0, 56.4 and 60.2 ms | In two runs of three |
| The same, cold | `… --cold` | p99 ≤ 300 ms | 205–222 ms | Yes |
| The same, open loop on one file | `… --rate 5` | p99 ≤ 110 ms | 114–120 ms. With 1% loss 136–149, and 135–149 after an upload | No |
| That with round trips of 22 to 100 ms and 0.3% loss | `--link 38/22/57/100/29/44/51/100/33/26,20,0.3` | none | median 89–92 ms, p99 116–146 | |
| That at 40 ms, with two writers | `… --second-writer 0.5` | none | median 100–105 ms, p99 256–338; 43 KB | |
| Read, back to back | above | median ≤ 1.5× floor | 0.8–1.0× | Yes |
| Read, open loop | `--files 4 --rate 200 --reads 0.5` | the same | 1.9–2.3 ms, 1.30–1.86× | In one run of three |
| One server core, 4 KiB writes | `one_server.py --size S` | ≥ 4,000/s | 1 MiB: 3,460–4,590; 2 GiB: 3,110–3,750 | Never at 2 GiB |
| Whole segments | `… --edit 128K` | ≥ 2,000/s | 1 MiB: 2,290–2,650; 2 GiB: 1,340, 2,180 and 2,190 | In two runs of three |
| CPU for a write, 2 GiB against 1 MiB | the same | ≤ 1.2× | 1.06, 1.19 and 1.49× for 4 KiB; 1.06, 1.20 and 2.03× for segments | In two runs of three |
| 400 segments a second to 2 GiB; one run, before `d12f138`, on a busy machine | `… --writes 6000 --rate 400` | no growing queue | p99 4.6 ms, and 3.8 in the last tenth | Yes |
| Upload of 2 GiB | `bulk.py` | ≥ 150 MB/s | 175–194; Tahoe-LAFS 22 | Yes |
| Download | the same | ≥ 400 MB/s | 616–658, or 605–622 into a file; Tahoe-LAFS 22 | Yes |
| Memory for either | the same | ≤ 200 MiB | 89–156; Tahoe-LAFS 9,302 at 1 GiB | Yes |
| A small `write` or `get`, start-up included | `commands.py` | ≤ 200 ms | medians 142–177 ms; the slowest of 20, 176–240 | Median only |
| Eight devices appending to one ledger; nine runs | `rivals.py` | ≥ 500/s | 392–529/s; the slowest device's p99 100–118 ms | In one run of nine |

`--link` is real TCP through a delaying, capped pair of TUN devices. Replacing a 2 GiB file to which one line was added
runs at 590–640 MB/s.

#### Why some fall short

- **A save is two round trips** and the floor is one: an unaligned edit first fetches the chunks at its edges. In an open
  loop every process also wakes with cold caches, and saves meet. The same pauses take the floor to 1.6–1.7 ms.
  `timeline.py` shows each step, and [the journal](save-path.md) what was tried.
- **On a far link** each save fills the uplink for 17 ms, and one that arrives meanwhile waits for that.
  [The journal](uplink.md) has what was tried.
- **A server's write** has a flat profile, half of it the interpreter and a fifth the signature. On a large file each
  scattered edit also costs the checkpoint a page or two. [The journal](server-path.md) has the profile.
- **A command** spends three quarters of its time on imports. Python and the libraries alone take 81–87 ms.
- **Rivals** take turns, and one append takes about 2 ms.

### Slow disks and full stores

Ten virtual machines of one core, each with a disk capped at 100 reads and 100 writes a second. These are whole saves
through real devices, by `slow_disk.py`, one run each at commit `1a820d1`; [the journal](server-path.md) has the
steps. The cap lets short bursts through, and no real hard disk was measured.

| Load | Target | Median / p99, ms |
|---|---|---|
| 400 aligned saves of 4 KiB a second, warm cache | ≥ 400/s | 58 / 128, all confirmed |
| 400 whole segments a second for 150 s, through compaction | ≥ 400/s | 167 / 399, all confirmed |
| Opening and saving a file with a cold cache, 10 and 15 a second | report it | 23 / 388 and 44 / 158 |
| Saving to an open 1 GiB file with a cold cache, 10 a second | report it | 7.6 / 111 |
| 400 a second to cold places | | Only 53–66% confirmed |

A cold save costs a server up to four reads, so such a disk should sustain 25 to 40 of them a second. Only 15 was shown.

`store.py` times one store without network or validation. One run each, at `2ccece9`:

| What | Scenario | Target | Measured |
|---|---|---|---|
| Start with 222,000 shares | `full` | ≤ 2 s, ≤ 150 MiB | First read after 0.06 s. It adds 30 MiB to a server's 35, and 103 under load |
| Reading a share in order, cold | `scattered` | | 1,140 MB/s, and 530 after 100,000 scattered edits |

### Repair

`repair.py` at `c7dedbe` on a busy machine, one run each. Bytes are counted on the rebuilding server's TCP connections.

| What | Command | Target | Measured |
|---|---|---|---|
| Rebuilding a share | `rebuild --size 8MiB`, `256MiB` | ≤ 1.1× the file + 16 KiB | 1.094× and 1.091× |
| A server returns after ten edits | `return --size 256MiB --edits 10` | only what changed | 123 KB for 41 KB changed |
| Four of ten holders lost among 40 servers | `stand-in --size 8MiB` | saves within 30 s | 8.9 s |
| The same with repair limited to 20 Mbit/s; measured before `4298050` | `stand-in --size 2GB --bandwidth '20 Mbit/s'` | report it | 874 s |

### Front ends

`frontends.py --rounds 1 --sizes 1M,512M` at `c7dedbe`, one operation at a time. Each cell is the range of three runs' medians.

| Milliseconds | async API | blocking API | fsspec | command line | mount | WebDAV |
|---|---|---|---|---|---|---|
| 1M: upload | 40–53 | 28–38 | 34–35 | 190–241 | 45–53 | 49–56 |
| 1M: 4 KiB write | 2.6–2.9 | 2.7–2.9 | 2.7–2.8 | 180–208 | 3.0–3.5 | - |
| 1M: 4 KiB read | 0.8 | 1.0 | 1.3 | 146–206 | 0.7 | 3.2–3.8 |
| 1M: whole file, 4 KiB changed | 10–12 | 10–11 | 11–12 | 157–209 | 15–16 | 18–20 |
| 1M: download | 9 | 9–10 | 10 | 147–219 | 11–13 | 13–15 |
| 512M: upload | 2,870–4,070 | 2,820–3,670 | 3,350–4,330 | 3,050–3,620 | 3,960–4,180 | 3,140–3,740 |
| 512M: 4 KiB write | 2.5–3.0 | 2.7–3.3 | 2.9–3.4 | 163–204 | 3.3–4.3 | - |
| 512M: 4 KiB read | 0.7–1.0 | 1.0–1.2 | 1.4–1.5 | 161–195 | 0.7–1.0 | 3.1–3.9 |
| 512M: whole file, 4 KiB changed | 790–1,020 | 840–1,020 | 1,400–1,670 | 950–1,090 | 1,730–2,080 | 1,490–1,640 |
| 512M: download | 880–1,420 | 1,050–1,440 | 1,050–1,190 | 1,050–1,360 | 1,280–1,490 | 1,200–1,350 |

In the slowest runs the command's medians pass 200 ms, and these shorter transfers fall to 124 MB/s up and 360 down.

The mount reads the version that it opened, so its small reads need no quorum. Changing 4 KiB of a 1 GB file through it
with `dd` moved 75 to 102 KB in both directions together.
### Figures on several machines

900 servers ran on 36 virtual machines (8 AMD EPYC cores, 32 GiB and one virtual disk each), and 2,000 devices on 25
more (4 cores each). TLS, validation and fsync were on, with default settings. The network was a user-space tunnel
with a round trip of 1 to 2 ms, which used some of those cores. Processor speed may differ by a factor of two between such
machines. **The history checker reported nothing in any run, and each read all 100,000 files back.**

All figures but those for 6,000 saves a second are from one run of `storm` on a new grid, at commit `2ccece9`. Its
machines lost almost no time to their hosts. Returning servers have since been made to take their slots back a second apart,
which has not been run at this size.

| Scenario | Commit | Target | Measured |
|---|---|---|---|
| Peak: 3,000 saves and 3,000 reads a second, for the 30 s before the storm | `2ccece9` | save p99 ≤ 50 ms | Save median 4.8 ms, **p99 21 ms**; read 2.2 and 15 ms. All confirmed. The servers used 51 cores |
| 6,000 saves a second, in two runs of `double` | `b40739e` | no collapse | All confirmed, at the rate offered. The p99 was **3.8 s** in one, and 54 ms in the other, which also had part of `8406e9a` |
| The storm: saves confirmed | `2ccece9` | ≥ 99% from 30 s on | **100%** of 630,000 from 30 s on, and 99.90% before |
| The storm: files that keep seven servers | `2ccece9` | p99 ≤ 2× calm | **28 ms** in the first 30 s and **27 ms** after, both 1.3 times calm. The worst 5 s, as servers return, **miss** it with 51 ms |
| The storm: repair | `2ccece9` | weakest first | See [below](#the-storm) |

Expect worse on busier hosts. Three runs at about `b40739e`, on machines that lost up to a third of their time, had a
peak p99 of 32, 37 and 51 ms, the last a **miss**. Their storm **missed** in its first 30 s, with 3.5 times calm. The 3.8 s
came from the machine with the busiest file, which lost 29% of its time. Code and machines both differ from those runs,
so the gain cannot be put down to the code alone. [The journal](scale.md#the-second-figures) has them in full.

#### The storm

At peak, 135 servers picked at random are paused, so they close nothing and answer nothing. Three minutes later 81 of
them return: a third each with current, old and empty disks. The other 54 never do.

![Save p99, saves confirmed, and files by number of shares through a storm](scale-third-storm.png)

Over all files, the save p99 was 111 ms in the first 30 s and 31 ms after. The 91 saves that failed were all begun in
the first 6 s, on files left with fewer than seven servers. Five saves to such files still took 4 to 10 s between 30 and
60 s after the loss, for a reason that is not known. No read failed.

Shares are counted on a sample of 4,000 files. A server is replaced sooner the fewer holders its group has left
([the design](../docs/design.md#membership)), so the weakest files are repaired first.

| Files left with | Share of files | Repaired |
|---|---|---|
| 5 or 6 shares | 4.1% | 20 s after the loss. Until their holders are replaced, a read waits up to 6 s, and a save up to 13 s, or fails after up to 16 s |
| 7 | 15% | 99% of them 140 s after the loss |
| 8 or 9 | 63% | Within 30 s of a holder's return. One that stays away is replaced after 15 minutes, which is after the run's end |

At the end, 69% of all files had ten shares, 25% nine and 6% eight. None had fewer.

#### Not repeated

These were last run at `7446852` or shortly before. Saving, membership, repair and the store have all changed since.
[The journal](scale.md#the-first-figures) has their figures.

- The peak on members' links, with round trips of 20 to 250 ms and 1% loss.
- Capacity, and a surge to 42,000 saves a second, from which the busiest files recovered too slowly.
- The 18-minute storm, which ends with ten shares of every file.
- A rolling restart, two partitions, and a power cut on every machine.

### Figures on one machine

32 AMD EPYC cores, 128 GiB and one virtual disk, shared with other work. These too date from about `7446852`, and were
not repeated.

| What | Target | Measured |
|---|---|---|
| `tenfold grid up --servers 1000` | ≤ 60 s | 36 s (34 s in another run); 100 servers take 2.3 s |
| An idle server among 1,000: median, and worst | ≤ 40 MiB, ≤ 0.5% of a core | 35 and 38 MiB (14 with shared pages divided); 0.18 and 0.25% |
| Its connections and traffic, among 100 and among 1,000 | bounded | 80 and 81 connections; 880 and 980 bytes sent a second |
| The peak on 900 servers, at a twentieth of the load, for 18 s | | Save median 5 ms, p99 29 ms, all confirmed |
| A busy server: 2,000 devices connected, 300 saves and 300 reads a second | | Save p99 24 ms, read p99 13 ms, 116 MiB, 0.42 of a core |
| A busy file: 1,000 devices follow one that appends 10 times a second | | Every follower gets every byte. An entry is seen after 146 ms at the median and 317 ms at p99. The writer's p99 is 159 ms, because each change has every follower ask all ten servers |

### The real size, by simulation

`bench/real_size.py` runs the production placement and repair order for 20 million files on 900 servers with 20 Mbit/s
uplinks. It leaves out members' traffic, disks and short absences. In a real storm on 40 throttled servers the product
moved 72% of what the model did, so read its hours as about 1.4 times too few.

| Question | Answer |
|---|---|
| How evenly do equal disks fill, at a mean of 80%? | 70 to 84%. Disks that differ by up to half fill to 56 to 112% |
| What does a 15% loss move? | 974 TB. Every recoverable file has seven shares after 99 h, and ten after 308 h |
| Does it fit? | Not at 80% full: 15% of the survivors would overflow. Full servers are chosen last, which the model lacks |
| What does it lose? | Nothing in 99.6% of such storms; otherwise whole groups of 19,500 files |
| What does a year lose in which 20% of servers die, each alone? | No file fell below seven shares in 200 such years |
| What breaks first at 10,000 servers? | 6% of such storms lose a group, and a digest's bucket holds 3,400 files |

[The journal](repair-order.md) compares this order with others.

