# A device that is short of processor time

## The busiest file

One process served about 210 edits and as many reads a second on a file of 128 MiB, 40 ms away. Each read asked all ten holders, and each edit fetched its chunk from five.

| Step | Processor time for an edit and a read, on a busy machine, while profiled |
|---|---|
| Reads share the next survey, and then fetch from three holders each | 2,750 µs, of which fetching is over half |
| Fetches of one version also go as one request, with one proof | 1,830 µs |

An earlier trial had shared surveys always, which took a read's median from 46 ms to 77 or more at loads that needed no help. Counting the reads in flight would have done that to any program that fans out.
So both apply only while the event loop's timers are late three times in a row, and for five seconds after. With two seconds, a profile still showed many fetches that were not merged.

A merged fetch is an ordinary `Fetch` with a list of places, so servers count and shed it as before. It has none of the care for rot and missing shares: after any trouble each part is fetched by itself.

`python -m bench.field device busiest --easy --servers 10 --seconds 8` ran three times in turn with 0.7.0, on a quiet 32-core machine. Every answer was right.

| Edits offered a second, and as many reads | | 0.7.0 | Now |
|---|---|---|---|
| 600 | Edits served a second | 202; 234; 227 | 359; 279; 319 |
| | Edits' p99, in s | 15.9; 13.1; 13.5 | 5.7; 9.2; 7.1 |
| | Reads' p99, in s | 9.0; 12.7; 10.5 | 1.4; 1.4; 1.9 |
| | Processor time for a pair, in µs | 4,395; 4,178; 4,055 | 1,770; 2,682; 2,368 |
| 200 | Edits' p99, in ms | 535; 2,184; 628 | 407; 343; 363 |
| | Reads' median, in ms | 70; 161; 61 | 115; 126; 118 |
| | Reads' p99, in ms | 307; 883; 396 | 163; 191; 190 |

**The target of 600 with a p99 of 0.5 s is missed.** It needs under 1,667 µs for a pair, and a margin. The process was only 64 to 76% busy, so the edits also wait for something that we have not found.
It is not the protocol: in the simulator, where processors take no time, the same load on 64 MiB settles at a p99 of 195 ms for edits and 130 for reads.

### The second limit

The simulator had been given 64 MiB. With 128 it showed the first of these at once, and a timeline of a real process's queues showed the others.

| Cause | Cure |
|---|---|
| The file has 32,767 inner nodes, and at 25,000 the device forgot every proof, about every 2 s. Each queued edit then lost the chunks that it had fetched | It forgets the quarter that was proved longest ago. The simulated slowest edit of a second fell from up to 0.35 s to 0.21 |
| Only the first 256 edits of a queue fetched ahead. Beyond that each batch fetched after the one before had left | An edit fetches when it becomes one of those 256 |
| One holder that was catching up ended all merging. So did the end of the lag, while thousands of requests still waited for the line | That holder is passed over, and merging lasts as long as such a queue, or one of over 256 edits. A merged fetch asks no spare holder |
| A merged fetch that failed was repeated by each of its callers | They share its failure, unless it met damage |
| A batch whose first edit was still fetching left with that edit alone, and took one of four places | In a process that lags it waits for that fetch, which brings the next edits' chunks too |

With the first two cures, and 64 places in a fetch that collects for 20 ms, one run on a quiet machine served 431 edits a second against 275, at 1,468 µs a pair against 2,987. Python's collector took a fifth of that time, mostly for the backlog's own objects.
A server reads a fetch's places one after another, and on a busy machine 64 took most of a second. So a fetch now has up to 32.

With every cure, three runs beside 0.7.0 served 357, 456 and 420 edits a second, against 166, 228 and 200. A pair took 1,884, 1,681 and 1,793 µs, against 5,107, 4,337 and 4,927. Edits' p99 was 6.0, 3.6 and 4.6 s.
**The target is still missed,** now for processor time: 600 pairs need under 1,667 µs each. The one run with 64 places was cheaper, but on another host, and the two sizes were not compared side by side.

## An upload that sent 3.8 times its size

A large save sends one stripe in place of ten shares once its line has proved to be full. A process that seldom runs never fills its line, so it sent shares throughout, which also cost it the most processor time.
Its own pauses also looked like an idle line, which sends shares, and like slow coders, which were left out for ever longer.

We first stopped a real process for 70 to 98% of each quarter second, and got only 1.1 to 1.9 times, probably because the kernel's buffers kept the line full. The simulator showed it at once.

| It runs; is stopped | Sent for each byte of 24 MiB at 20 Mbit/s, and the time: before | After |
|---|---|---|
| 20 ms; 200 ms | 3.65; 58 s | 1.17; 17 s |
| 10 ms; 500 ms | 3.65; 150 s | 1.07; 52 s |
| 5 ms; 1 s | 3.66; 370 s | 1.09; 112 s |

A process that has been kept from running for a third of an upload now counts as a full line, at the rate that it really sends. Coders are timed by a clock that stands still meanwhile.
On a fast line this has volunteers pass stripes on for a slow laptop, which they would not do for a quick one.

[Its memory](bugs/device-memory-grew.md) had another cause.
