# The storm on 900 servers, with members' round trips

## The problem

The field has at most 30 servers, where a device knows every one and a storm silences four. `bench.scale long-storm` on 900
servers, with round trips of 28 to 250 ms and some loss, showed what that hides. The calm was fine. When 135 servers vanished, the
save median went from 109 to 586 ms and the p99 from 0.5 to 63 s, and neither came back within the next 150 s. The history checker
found nothing wrong, but two of the 25 machines for devices ran out of memory, and their part of the record was lost.

## How the cause was found

`start_lag`, the time by which the harness begins an operation late, went from 8 ms to 1.3 s at p99. So the devices' processes
were saturated: 53 cores in place of 23. A profile of a small storm showed `Connector._tick`, `find_relay` and TLS handshakes.

Each device has connections to hundreds of servers, so about 70 of its connections fell silent. For each it tried a relay after 0.75 s, and
again after 0.25, 1, 4 and 16 s. By arithmetic that is half a million handshakes in 30 s, each paid for by the device and by a relay, and
each after a search through all of the device's links. Nearly all were for files that had seven holders anyway.

## Options

| Option | Verdict |
|---|---|
| Back off faster | The first try alone is 140,000 handshakes |
| Ask the servers whether the silent one is away | Another request and another rule, and a liar could say yes |
| Try a relay only while fewer than seven of the file's holders answer | Chosen. About one file in twenty needs it in a storm |

A silent connection is now also looked at every 2 s in place of four times a second, once its first steps are over. The harness had
turned garbage collection off, which was harmless until connections came and went. It now collects young objects.

## The second run, and a second fault

It was worse, and said little about the relays: its hosts were probably busier (133 cores for the servers' calm, against 102), two machines started too late, and the two
with the busiest files had not finished their check when it was stopped. The median in the storm was 305 ms, and 2 to 4% of saves failed in every phase.

But most of those failures came from one machine, and said "other devices kept the file busy for too long". Its file had one writer with a backlog, and
a new device about once a second. A writer asks for a turn as long as its last attempt took, but noted that time only when holders refused its write. When its own
device's reads showed first that it had lost, it gave up before sending, and so asked for the same short turn again, for eight minutes. A test with a slow edit and a reader
reproduces that on ten servers. The time is now noted for every overtaken attempt.

## The third run

Both fixes, and half the load, so that the harness would keep up. No save failed in the storm or the return, and the p99 was 2.6 times calm. That is no proof of
the first fix, since the load changed with it. The devices' processes still went from 22 to 40 cores in the storm, and what they spend that on was not found. The
revocation overloaded servers in all three runs. Those two are the next things to look at.

## Fresh schedules

Of about 100,000 on the code of the second run, 14 failed, and none with a wrong answer.

| Failures | What | Fate |
|---|---|---|
| 3 | A chunk "given up" that had just been found rotten | Finding rot no longer frees a copy |
| 1 | Repair asked one server for a chunk past its version's end, for minutes | Mended |
| 6 | Ten shares not back within 40 s, with tiny windows | Two pass when given 200 s. Four were not examined |
| 2 | Over 200 `Pin` requests in 5 s between two servers | Not examined |
| 1 | An exception logged as never retrieved, on a device whose read had failed | Not mended |
| 1 | An unconfirmed version on exactly three servers, one of which rots, and then a power cut: reads stay unavailable | Not mended |

After those two changes, 13,000 more had no failure.

## With datagrams

Three runs at the full load, on 900 servers. [The manual](../docs/scale.md) has the last.

| Devices' processes | Calm | Storm | After the revocation |
|---|---|---|---|
| 49 of 112; the others started too late, and the run was stopped | | Saturated | |
| 112 on 16 machines | 85% of saves confirmed | 66% | 44% |
| 204 on 34 machines | All; 141 / 686 ms | 95% | 47% |

A profile in the first found 45% of a device's time in `find_relay`, which looked at all 900 links for every probe. It now looks at the file's ten.

That was not the whole cause. In the second run the devices' processes were saturated before any server had failed. At half the load they used 32 cores, where 0.2.0's had used 22. Once a process is behind,
its timers fire before it has read the replies. It then probes, dials and asks relays, and one machine had 131,000 closed TCP connections. The budget for repeats is one device's, so it does not protect a process that has eighteen.
Putting a probe off when its timer fires late was tried on one machine with 150 servers. That machine showed no collapse with or without it, so nothing was learnt, and it was not kept.

Making groups renew in turn stopped the failures after a revocation on 40 servers, and did not on 900. What the servers spend their time on then has not been profiled. That comes first, and then the late timers.
