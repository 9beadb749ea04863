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

BUSIEST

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
