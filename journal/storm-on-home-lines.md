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

Three runs at the full load, on 900 servers. The next section has the last.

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


## Release 0.3.0's figures

900 servers ran on 30 virtual machines (8 AMD EPYC cores, 32 GiB and one virtual disk each), and 2,000 devices in 204 processes on 34 more, with 50,000 files. From the
devices, 37% of the servers were 28 ms away, 33% 50, 23% 100 and 7% 250, with 0.2 to 1% of packets lost each way. Between two servers it was the sum of theirs.
Bandwidth was not capped, and the disks were not hard disks. The network was a user-space tunnel, which used some of those cores. Encryption, validation and
fsync were on, with default settings. The scenario was `long-storm --pace 0.6`, at 3,000 saves and 3,000 reads a second.

**The history checker found nothing.** But the machine with the busiest file had not finished its check when the run was stopped, so its 7% of the operations are missing from all figures.

| Calm | Median / p99 ms | Confirmed |
|---|---|---|
| Saves | 141 / 686 | All |
| Saves on a device with no connections | 213 / 531 | All |
| Reads | 68 / 245 | All |

The servers used 146 cores, and the devices 56. With only 112 processes for the devices, those processes fell seconds behind, and 15% of saves failed before any server had. The target for a LAN, a save p99 of 50 ms, has not been measured with this release.

### The storm

135 servers picked at random are paused, so they close nothing and answer nothing. Then 81 of them return: a third each with current, old and empty
disks. Last, the keeper revokes the other 54. **At the full load, this storm is not handled.** The target is that no save fails.

![Save p99, saves confirmed, and files by number of shares through a storm](scale-0.3.0-storm.png)

| Phase | Saves: median / p90 ms | Confirmed | Reads: median / p90 ms | Confirmed |
|---|---|---|---|---|
| The first 18 s | 634 / 19,117 | 96.3% | 231 / 2,745 | 98.0% |
| The next 90 s | 193 / 3,347 | 94.8% | 107 / 586 | 97.0% |
| Servers return, 36 s | 222 / 1,400 | 94.7% | 111 / 402 | 95.5% |
| After the revocation, 144 s | among the failures | **46.6%** | 9,750 / among the failures | 69.0% |

- **Some of the devices' processes fall behind** in the storm, by up to 10 s. Each has ten devices. A process that is behind takes servers for silent, and probes and dials more.
- **The revocation overloads the grid.** Most failures were refusals for overload.
- **Repair had not finished** when the run ended. The final count was taken while the grid was still overloaded: 38% of the files showed ten shares, and 4.5% fewer than seven.
  All were then read whole, except one that was unavailable.

## Release 0.4.0's figures

900 servers ran on 26 virtual machines (8 AMD EPYC cores, 32 GiB and one virtual disk each), and 2,000 devices in 98 processes on 14 more, with 50,000 files. From the
devices, 38% of the servers were 28 ms away, 31% 50, 23% 100 and 8% 250, and lost 0.4 to 2% of what they sent. Between two servers it was the sum of theirs.
Bandwidth was not capped, and the disks were not hard disks. The network was a user-space tunnel, which used some of those cores, and the servers' machines were about three quarters busy.
Encryption, validation and fsync were on, with default settings. The scenario was `long-storm --pace 0.8`, at 3,000 saves and 3,000 reads a second.

### The storm

135 servers picked at random are paused, so they close nothing and answer nothing. Then 81 of them return: a third each with current, old and empty
disks. Last, the keeper revokes the other 54.

**The history checker found nothing, on any file.** Of 1.4 million saves, 126 ended with their outcome unknown, all on the busiest file. Five of as many reads failed.

**The busiest file did not keep up.** It takes 156 saves a second, from one regular writer and about three new devices a second, all in one process. Its saves waited 3.4 s
in the calm and up to 7 minutes afterwards. It has 5% of all saves, so it decides their p99.
These figures are from before a fix for [the cause found in simulation](credit.md#the-busiest-file): a full batch of scattered edits changed more chunks than one message carries, and went as a slow upload in many parts.

![Save p99, saves confirmed, and files by number of shares through a storm](scale-0.4.0-storm.png)

| Phase | Save median, ms | Save p99: the busiest file | The next nine | To the 1,000th | The rest | Reads: median / p99 |
|---|---|---|---|---|---|---|
| Calm | 123 | 5.7 s | 758 | 357 | 299 | 66 / 240 |
| The first 24 s | 245 | 202 s | 2,390 | 12,366 | 10,765 | 128 / 12,366 |
| The next 120 s | 135 | 412 s | 2,692 | 563 | 520 | 107 / 714 |
| Servers return, 24 s | 149 | 331 s | 3,281 | 673 | 427 | 105 / 622 |
| The next 24 s | 130 | 312 s | 4,416 | 453 | 379 | 86 / 1,268 |
| The revocation, 24 s | 186 | 300 s | 8,831 | 3,031 | 1,546 | 111 / 4,504 |
| The next 216 s | 128 | 277 s | 23,770 | 634 | 427 | 103 / 1,104 |

- **The target is a p99 within twice the calm one, from 20 s into each phase.** All but the ten busiest files meet it. Over all saves it is missed.
- In the first seconds, saves to files that had lost four holders waited for stand-ins: 5 s at the median, and 27 s at p99.
- **Revoked keys had lost their power** in 96% of the groups after 133 s, in all but one after 288 s, and in that one after 6 minutes. The target is 5, and the load had ended after 4.
- **Repair had not finished** when the load ended. Of the sampled files 97% had ten shares, and none fewer than seven. The last count, by devices that had just started,
  showed fewer than seven for 0.8%, mostly none at all, which the samples do not bear out. Every file was then read whole.
- The checker took 129 regions byte by byte, and 1,170 operations meant for new devices were made by connected ones.
- In the calm the servers used 98 cores, and the devices 37. The target for a LAN, a save p99 of 50 ms, has not been measured.
