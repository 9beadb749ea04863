# Bulk transfers

## The problem

At `eed41dd` one client downloaded 2 GiB at about 300 MB/s against a target of 400, and uploaded at 136 to 148 against
150. The download's event loop was half idle. Figures are from `bench/bulk.py` on an otherwise idle virtual machine with 32
cores, unless they say otherwise. Its disk writes 1.4 GB/s, and all ten servers share it.

Before that, three changes had taken a 1 GiB upload from 10.2 s to 6.4: the ten uploads share one read of the spool (7.9),
a frame costs one system call and a job no `concurrent.futures` (7.0), and glibc reuses buffers (6.4). With 16 threads
the last took the peak to 224 MiB, so there are 8.

## Download: hand-offs and page faults

The first guess was that something falls off with size, because 512 MiB had reached 600 MB/s. It was wrong: the two
figures came from different machines. On the faster one 2 GiB ran at 522.

Adding CPU time and page faults to the benchmark showed 4 s in the kernel and 400,000 faults. Only uploads had told glibc
to keep freed blocks, so a download mapped and unmapped its buffers over and over. And each MiB went to a thread five
times: three shares to hash, one decoding, one write. The write alone gave up the GIL for each of its system calls.

Now one call in C hashes, decodes and unseals (`open_records`), and the leaves are checked against the root afterwards.
If that fails nobody knows which server lied, so that reader goes back to checking each reply as it comes, and fetches
the windows under way again. The two changes were measured together: faults fell to 21,000, kernel time to 0.8 s, and the
speed doubled.

| Block freed at start | Upload's faults | Upload's peak, MiB |
|---|---|---|
| 4 MiB | 324,000 | 140 |
| 8 MiB | 96,000 to 188,000 | 171 |
| 16 MiB | 41,000 | 170, and 204 on the faster machine |

It is 6 MiB. `mallopt` would be more direct, but would fix the settings of any program that imports the library.

## Upload: one thread sends ten shares

An upload seals for 0.9 s a GiB, and then sends 3.8 GB through TLS from the event loop, which is busy for nine tenths
of that time.

**Encrypting and sending on threads lost.** It was built at `139df58` and removed at `5535cce`. Seconds to send 1 GiB,
taken in turn:

| Who sends | Seconds | Event loop's CPU | Whole client's CPU |
|---|---|---|---|
| The event loop | 4.5, 4.9, 5.0, 5.4, 6.3 | 3.9 to 5.4 | 5.0 to 7.4 |
| One other thread | 5.7, 6.5, 6.7, 6.9, 7.8 | 2.8 to 3.2 | 7.9 to 11.6 |
| Two | 5.9, 7.3 | 2.9 to 3.4 | 9.6 to 11.8 |

With eight threads a whole upload ran at 145 MB/s against 182. The loop's work fell and the total nearly doubled. The
likely causes are the GIL changing hands for every frame, and each frame moving between cores' caches.

**The disk and the client took turns.** Servers sync every 16 MiB, and all ten get there at the same moment. They now
start writeback every 2 MiB (`b76ab8b`). On seven cores of the faster machine sending took 3.7 and 3.8 s against 4.6 and
4.7. On the other the client is the limit, and the gain is within the noise: the first row above, against 5.2 to 5.6.

**A machine that has just started is slower**, probably because its host provides each page of memory on first use.
Sealing 2 GiB took 7.9 s there instead of 1.8, with 30 s in the kernel: six threads were queueing to write one spool file.
Striped over four files it takes 2.0 s a GiB.

More parts in flight (8 or 12 instead of 4) gained nothing. Reno in place of BBR gained up to a tenth on loopback, within the noise,
and is the worse choice on a lossy link. Favouring seven servers would confirm sooner, but would leave three to rebuild
their shares, so it was not built.

## Result

Timed alternately, in the order run. The first upload was on a machine that had just started. In that state the
new code sent 1 GiB at about 130 MB/s, in another run.

| MB/s | `eed41dd` | `889ae07` |
|---|---|---|
| Upload | 87, 135, 142 | 155, 175, 179 |
| Download | 282, 265, 286 | 524, 602, 594 |
| Download to a file | 279, 267, 289 | 532, 506, 471 |
| Replace, one line added | 547, 482, 560 | 459, 567, 536 |
| Peak memory, MiB | 115 to 120 | 146 to 160 |

Beside an upload, another device's saves had a p99 of 15.9, 11.9 and 8.6 ms, against 9.8, 10.3 and 8.2 without
(`saves.py --rate 50 --beside 768M`). With three servers paused in mid-upload the client's peak was 158 MiB.

## Front ends

One round of `bench/frontends.py` had shown fsspec at three times the API for a download, and fsspec and the mount at four
times for a rewrite. The same code, run again twice, showed 1.0 to 1.2 times, 1.2 and 1.9. What remains is that a file
object or a mount must take in the whole new content before it can compare any.

Streams, file objects and the mount had a read-ahead each. The one that is left deepens only while its reader has to wait, so a slow
reader holds two windows and not sixteen.
