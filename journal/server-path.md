# A server's part in a save

## The problem

One core took about 3,100 small writes or 1,500 segments a second on a 2 GB file, against targets of 4,000 and 2,000.
A server that woke for a single write ran for 345 µs before it began to sync. And the capped disk had only been tried
under the store alone.

The same code varies by half between hosts, and between minutes on one host. So recorded writes were replayed to two
servers that shared a core, and single requests were timed inside the server.

## Where a waking server's time goes

Medians in µs from the moment the socket is readable, on 2 GB, with a millisecond's rest before each request. The
machine was shared, and the last column was taken at a quieter moment: its sync, which did not change, is a quarter shorter.

| | `4298050` | Without a task, native folds, late counting | After `92064e1` |
|---|---|---|---|
| Write: signature check begins, ends | 75, 155 | 56, 132 | 42, 115 |
| Both roots checked | 229 | 183 | 152 |
| Sync begins, ends | 345, 645 | 275, 567 | 220, 452 |
| Reply goes to the socket | 690 | 605 | 477 |
| Fetch: reply goes to the socket | 185 | 147 | 109 |

After a rest, Python runs about four times slower than in a batch, and libsodium less than twice. A write is some 4,800
bytecodes in 190 calls, none above 4% of them, so what pays is running less of it before the reply.

## What was done

| Step | Commit | Why |
|---|---|---|
| Fold a proof without an object for each node | `d202fdb` | A server needs only the root. Checking a write's data fell from 61 to 39 µs |
| Small requests run without a task | `f5d5175` | Making and starting one took about 25 µs |
| Digests and usage are counted when asked for | `64e1441` | A busy file is counted once for many saves, and never before the reply |
| Records laid out in C; only changed paths of a page hashed; no joining of large pieces | `f022004` | A scattered 4 KiB edit cost the store alone 22–26 µs more than one to a small file, against 27 before: a small gain. Most of the gain is common to both |
| One walk down the tree for a fetch | `92064e1` | It walked once for the records and again for the proof |
| The scrub lists segments as it reaches them | `5767777` | See the wrong guesses |

## The slowest saves

Seven of ten hide one server's pause, but not a pause that all ten take at the same save. There were four.

| Cause | Size | Now |
|---|---|---|
| Every log grew at the same byte: zeros written and synced | 25 times in 8,000 saves | Each store grows by its own factor |
| Every store's tick began at the same first save, and checkpoints start on a tick | 100 ms of slices every few seconds | Each has its own period |
| Holders allocate alike, so they collected garbage together | In 8,000 saves, 25 pauses of 1–5 ms and two of 11–15 | Own thresholds and no middle generation: the longest was 0.6 ms. Full collections are five times rarer |
| One sync of 2 ms sent the next 200 ms of syncs to a thread, at 70 to 80 µs more each | A third of writes on a shared disk | Quiet time pays for 20 ms of stalls in advance. Not measured alone |

`818173e` against the same tree without the server's changes, alternately, in ms:

| | Without | With |
|---|---|---|
| `timeline.py`: the slowest saves | 8.2, 9.0, 7.6 | 5.7, 4.9, 4.7 |
| Its median | 3.06, 3.55, 3.22 | 3.17, 2.84, 2.79 |
| `saves.py --sizes 128M --reads 0 --rate 0`: p99 | 5.4, 6.3, 6.0 | 5.4, 5.0, 4.7 |
| Its median | 2.76, 3.47, 3.24 | 3.24, 3.04, 2.95 |
| The same at `--rate 50`: p99 | 9.8, 12.4, 11.1 | 10.5, 11.9, 13.1 |
| Its median | 5.3, 6.1, 5.6 | 6.0, 6.3, 5.6 |

So the tail is shorter back to back. The median's gain is inside the noise, and the open loop shows none. Much of what
remains of the tail is a fetch, which needs all three of its sources.

## One core

`one_server.py`, as writes a second and µs of CPU for each. The first two columns ran alternately, four configurations at
a time. The last ran on another host, two at a time. Segments had `--writes 4000`.

| | Before | `92064e1` | `5767777` |
|---|---|---|---|
| 4 KiB, 1 MiB | 2,297 (387), 3,348 (297), 3,544 (281) | 4,548 (220), 4,599 (217), 4,542 (220) | 2,573 (247), 3,958 (243), 4,266 (225) |
| 4 KiB, 2 GiB | 3,100 (320), 3,113 (320), 3,114 (320) | 3,895 (254), 3,799 (260), 4,131 (240) | 3,450 (284), 3,602 (272), 4,099 (239) |
| Segment, 1 MiB | 1,675 (595), 1,456 (513), 2,059 (445) | 2,346 (425), 2,555 (390), 2,756 (360) | 2,566 (375), 2,618 (365), 2,746 (340) |
| Segment, 2 GiB | 1,581 (610), 1,438 (668), 1,490 (643) | 1,573 (603), 1,504 (630), 1,603 (585) | 2,252 (435), 2,182 (450), 2,442 (400) |

4 KiB writes stay at the edge of their target. `perf` gives 49% of one to the interpreter, about a fifth to the signature
and 13% to the kernel. On 2 GB the checkpoint adds about 20 µs to read, copy, hash and write one page, no step above 3.5 µs.

| Not taken | Numbers |
|---|---|
| Another Ed25519 library | libsodium 42 µs, ed25519-zebra 34, OpenSSL (`cryptography`) 68. The 8 µs would change which signatures are valid |
| `O_DIRECT` with `O_DSYNC` for the log | 263 µs a write and sync, against 262. The log was already written ahead. Growing it in pieces of 64 KiB took 271 to 262 |
| A page as one native object, hashed and laid out a few at a time (`b3347c1`, removed in `2ccece9`) | Two servers shared a core, on 2 GiB. µs for 4 KiB: 167, 168, 169, 184 without, and 159, 172, 166, 177 with. For a segment: 428, 430, 399 and 428, 435, 399. That did not pay for 180 more lines of C |
| Keeping segments where the log put them | Not built. Each new log would have to be written ahead with zeros, which is the second write again |
| Logging while the signature is checked | Not built. A forged write would reach the disk |

## A disk capped at 100 operations a second

Ten one-core virtual machines, each with one server and a disk capped at 100 reads and 100 writes a second, and one for
the devices. A sync counts as about two writes. The cap lets short bursts through, so a real hard disk's medians would be
higher. The stores held 1.5 GB each, in 400 files. One run each, at `1a820d1`.

`slow_disk.py` is in `021cdb1`; the field has since replaced it.

    python -m bench.scale plan --plan plan --hosts $TEN_HOSTS --servers 10 --files 1 --devices 1 --processes 1
    python -m bench.scale serve --plan plan --host $HOST --dir /srv/grid           # on each; copy one's /srv/grid/home
    python bench/slow_disk.py make --home home --caps caps --files 300 --size 8M
    # Cap the disks, for instance with riops and wiops in the servers' cgroup's io.max, and restart the servers.
    python bench/slow_disk.py watch --data /srv/grid/data/0 --cold 2 --at $AT      # on each server
    python bench/slow_disk.py save --home home --caps caps --unopened --rate 10 --at $AT

| Cold cache, 4 KiB at any offset | Before: median / p99, ms; a server's reads a save | After |
|---|---|---|
| Open and save another 8 MiB file, 10 a second | 53 / 235; 6.0 | 23 / 388; 4.0 |
| The same, 15 a second | 94 / 265; 4.9, and the disk had fallen behind | 44 / 158; 3.6 |
| Save to an open 1 GiB file, 10 a second | 7.8 / 130; 3.9 | 7.6 / 111; 2.3 |

Each p99 is of about 250 saves. Whatever a row or a page points to was appended just before it, so while the cache is
missing, one read now takes in that stretch too. The log also writes whole blocks: to change part of a block that was not
cached, the kernel first had to read it.

| `--aligned`, 400 a second from four devices to 100 files of 4 MiB | Confirmed | Median / p99, ms |
|---|---|---|
| 4 KiB, warm cache, 60 s | All | 56–58 / 118–128 |
| Segments, warm cache, 150 s, in which each server removed about 35 packs | All | 167 / 375–399; p99 211–235 in the last tenth |
| 4 KiB, cold cache, 60 s | 53–66% | Over 30 s |

The last row asks for four times the reads that the disk has, since even an aligned save fetches its path in the tree.
It showed that the log's writes waited in the threads' queue behind all those reads: 4–7 disk writes a second got through.
Reads now leave two threads free, and 39–44 do, but about as many saves fail (it was 48–56% confirmed). Going by the
reads for each save, **such a disk can sustain only 25 to 40 saves a second to cold places**; 15 is the most that was shown.

## Wrong guesses

- That serving only a turn's first request at once was the safe way. Its sync was then queued ahead of the others, which
  needed a second one. Now all are served at once, and overload is timed from the start of the turn.
- That segments on 2 GB were slow because of their second write, or of fresh memory in a new virtual machine. Touching
  the memory first changed nothing (570 µs against 567). The benchmark was also paying for the scrub, which listed all
  16,384 segments of the share in one turn of the event loop before it read the first. The figures after that change are
  from another host, so they do not show how much of the gain is its.
