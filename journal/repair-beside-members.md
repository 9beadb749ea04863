# Repair and scrubbing beside members

## The problem

The manual's repair times came from a model with no members in it. A real server that had heard from any member within
half a second kept 160 KiB in flight: one portion for each round trip and seek. That was 0.55 MB/s on a line that carries
12, and one member in eight with an idle synced folder is enough to keep every server in that state. With that rate the
same model needed 8 to 12 days to bring a 15% loss back to seven shares, and 41 to ten. Scrubbing rested 30 times as long
as each 94 kB read, and then slept for its own pace as well, so 2.4 TB took ten weeks or more.

## The window

| Option | Result |
|---|---|
| A constant, eight times as wide | 4.7 MB/s and no slower saves on 100/20 Mbit/s lines. With 5 Mbit/s uplinks the p99 rose from 198 to 290 ms |
| Steer by how long transfers take | Not built. That time includes the source's disk and uplink, so it cannot tell 15 ms of this line's queue from them |
| Steer by small timed questions | Chosen |

Only the fetching end needs it. The sender already paces itself by echoes and lets small replies pass, so its limit was
simply removed. The question is an empty `GetHeads`, which every release answers from memory, so no message was added.

`python -m bench.field refill --up 20 --seconds 24`: ten servers 80 ms apart, 33 saves a second, one server emptied. The
runs alternate, on a machine that ran only these three benchmarks, ten cores each. The second round met a starved host:
the old code's repair and the new code's calm. In all runs 15 to 48% of packets were over 2 ms late.

| | Fetched, MB/s | Calm p99, ms | Beside repair |
|---|---|---|---|
| Before | 0.76, 0.46, 0.77 | 156, 159, 156 | 154, 349, 155 |
| After | 5.95, 5.78, 6.77 | 156, 252, 155 | 157, 159, 158 |
| Before, `--down 25` | 0.68, 0.43, 0.74 | 154, 156, 157 | 155, 403, 156 |
| After, `--down 25` | 1.92, 1.89, 1.78 | 156, 240, 157 | 154, 155, 156 |

So it takes half to three fifths of the downlink. With one server emptied a save can leave that one out, so these p99s
show only that the sources are not slowed.

With three emptied (`--emptied 3`), a save has no holder to spare. These are single runs on a machine whose load average was
65 to 145, so they only point a way. "Before" has the old window and passes nothing on.

| Lines, Mbit/s | | Each fetched, MB/s | Calm p50 / p99, ms | Beside repair |
|---|---|---|---|---|
| 100/20 | Before | 0.33 | 264 / 601 | 190 / 2,808 |
| | After | 1.03; 1.84 | 151 / 210; 222 / 503 | 247 / 740; 187 / 679 |
| 25/5 | Before | 0.38 | 164 / 294 | 166 / 356 |
| | After | 0.21; 0.65 | 203 / 537; 154 / 327 | 328 / 4,266; 206 / 576 |

On thin uplinks saves do seem to pay, by about 50 ms at the median. The best of four sources hides the queues on the sources'
own lines. Counting the second best is the next thing to try.

## The disk

A repair read that had waited half a second went ahead of everything. With one portion in flight that was one read. With a
wide window it was the whole backlog, while a sync waited. Now one goes in each half second. Never letting any pass was
not an option: saves without a pause would then stop repair for good. The figures above have both changes. The window
alone gave 4.7 MB/s in one run on a crowded machine, with a p99 of 302 ms; the old code had 299 there, so that run says
nothing about this rule's gain.

## Scrubbing

Steps eight times as long had been tried alone, and gave 0.55 MB/s in place of 0.39. They are kept. Time spent reading now
counts toward the pace, and a scrubber that is behind its 14 days ranks as repair. A shorter rest for all would have
slowed small stores' saves for nothing, since those are always ahead.

`python -m bench.field scrub --up 20 --seconds 18`, in the same runs:

| | MB/s | Days for 2.4 TB | p99 beside it, ms |
|---|---|---|---|
| Before | 0.30, 0.11, 0.23 | 93, 256, 119 | 152, 396, 154 |
| After | 2.34, 2.18, 2.25 | 11.9, 12.7, 12.3 | 154, 165, 157 |

It was catching up, so in the long run it takes the 14 days. The files were freshly uploaded ones of 30 MB. A disk of
4 kB files needs a seek for each, and was not measured.

## ARM

The coder had a vector path only for AVX2. NEON's `tbl` does the same two look-ups of 16 entries, on 16 bytes at a time.
Under QEMU it gives the same ten shares as x86, and all 120 triples decode. No board was at hand, so its speed is unknown.
A Raspberry Pi 4 also lacks SHA instructions, and hashing will be most of its time.
