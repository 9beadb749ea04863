# A small read: the device's time, and whom it asks for chunks

## Processor time

At 33 reads a second, 0.3.0's device took 3.8 to 4.0 times as long as `bare.py`. The shorter transport and round brought that to 3.0. The round's part (`9386dc8`) was not measured by itself.
`bench/roofline/calls.py device read` then counted 1,067 Python calls, about half of them for the survey and its rule.

| Change | Calls afterwards |
|---|---|
| A report with the first one's statements shares its answer (`Answer.echoed`). `choose` returns early when the only version known is the last saved. Holders are ranked in one pass, and requests are encoded without a cache object | 796 |
| A reader does not choose a second time when it wakes. Views are looked for only in reports with another stamp. No generator for each reply | 722 |

That is a third of the calls but only 5% of the ratio: 3.00 and 3.03 before, 2.87 and 2.85 after, alternately on a busy machine. The guess of 3 µs for a call was
wrong for these. Most of them were the second to tenth run of code that the first had just brought into the caches. What costs is the amount of code touched.

The target of 1.75 is missed. By the profile the rest is: the transport's ten requests and replies, two fifths; the survey and round, a quarter;
the layers from `File.read` to the cache, a sixth; the event loop and its timers, a sixth. No Python function has over 6%.

Not tried: asking eight holders, and the other two only when a reply is late. It would spare a fifth of the messages, on the servers too, but
a read would then have one holder to spare where it has three.

## Three holders or four

`bench.rounds` with seeds 1 and 2 pooled, changed to use the packet network with 0.3% loss, and hard disks that have 30% of reads in memory.
One of twelve servers hangs. Times are the median and the p99 in ms.

| | Read | Save | Reads of disks | Disks busy | Replies, MB |
|---|---|---|---|---|---|
| **Four holders for a read, five for an edit; fetching ahead** | 91; 119 | 106; 250 | 7,724 | 28.2% | 70 |
| Three for a read | 91; 146 | 106; 251 | 7,082 | 27.2% | 61 |
| Three, and two more as soon as the version is chosen | 91; 150 | 106; 257 | 6,780 | 26.8% | 62 |
| Five for a read | 91; 119 | 106; 254 | 8,719 | 29.6% | 80 |
| Four for an edit | 91; 119 | 106; 254 | 7,507 | 27.8% | 69 |
| No fetching ahead | 91; 119 | 111; 266 | 6,936 | 27.2% | 61 |

The fourth holder takes one point of a disk's time and cuts a read's p99 by a fifth, so it stays. Fetching ahead takes one point too, and gains a save 5%, so
it stays. The fifth holder for an edit showed no gain here, but it did in [the field](field-tail.md), and costs under half a point.
Holders are already ranked by how late their chunks have been, which favours memory and flash.

In `bench.field peak --servers 10 --rate 30 --households 12 --files 300 --seconds 30`, run once for each side by side, a read's p99 was 140 ms (1.06 times the save's floor), and 136 (1.11) in 0.3.0.
Two earlier runs on a saturated machine, one before these changes and one after, took seconds. There the field itself delivered over 11% of packets late.

## A thin downlink

Where the device's own line is the limit, the fourth holder is pure loss. Worse, a survey gave up on chunks that were only queued on that line,
asked another holder, gave up again, and then fetched all three shares anew. Now nobody is a spare while the window for replies is crowded, and a reply is not
overdue while it waits there or is arriving. A server could send slowly on purpose, so arriving counts only while requests wait for the line, or for three times as long as the first reply took.

| Received for each byte of the files; seconds | Before | After |
|---|---|---|
| Simulated, counting messages: 150 files of 60 kB at 5 Mbit/s | 1.88; 30.6 | 1.31; 20.7 |
| At 10 Mbit/s | 1.76; 14.2 | 1.27; 10.1 |
| At 100 Mbit/s, from a new process | 2.46; 2.3 | 1.80; 1.8 |
| Six files of 1 MB at 5 Mbit/s | 1.54; 16.6 | 1.14; 15.9 |
| `bench.field lines thin --easy --servers 10 --mbit 5`, counting packets: 200 files of 60 kB | 2.37; 51.9 | 1.74; 35.8 |
| 20 files of 1 MB | 1.32; 50.3 | 1.24; 43.5 |

Dropping the spare and nothing else made it worse: 1.83 became 2.00 at 5 Mbit/s, because more reads fell back on a second request.
Counting a reply as on its way while its server delivers earlier ones gained nothing: 1.72 for 1.80, and slower.

`cp -r` surveys each file twice, first for its size, and each survey's ten reports are 0.14 of such a file. In the simulator the router's queue also drops 5 to 10% of
the bytes, since the window takes a reply for late only after 0.25 s.

## Bulk

A profile of an upload and a download of 192 MiB had 6% of the device's time in `memmove`, about a quarter in the kernel, a quarter in the interpreter, and a third in ciphers, hashes and coding.
So removing every copy would not reach the target, and none was removed.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Whom a read asks

Any three shares give a chunk. A small fetch goes to the four holders that have been answering soonest, so one lost packet or
busy disk costs nothing. If those are overdue by their own measured round trips, the next is asked as well.
While the device's own line is crowded with replies, only three are asked, and a reply that is queued there or still arriving is not overdue.

A process whose timers run late *lags* (`peers/strain.py`). The many reads of a busy file then wait 30 ms and share one question to the holders, which leaves after their calls.
Its small fetches of one version, for reads and edits, go as one request of up to 16 chunks. A read then takes two round trips, and a fraction of the processor time.

Each answer counts only along with the [view](../docs/design.md#the-view) that its stamp names. A holder sends that if the device's is another, and it has
over 2 kB. So the device asks only three holders for it, and the other seven give their stamp alone. If that view is missing when
seven have answered, or is late, it asks the others too.

### The cache

| What | Bound |
|---|---|
| Chunks of one file | 256, which is 1 MiB. Long reads of larger files are not kept |
| In memory | 32 MiB |
| On disk, in `device.db` in the device folder | 256 MiB, each file's part encrypted under a key derived from its read cap |

`device.db` also has the newest saved version that the device has seen of each file, in about 130 bytes, who last held each group, and its
[standing claims](../docs/design.md#the-standing-claim). If it is lost, damaged or locked, the device only remembers less.
