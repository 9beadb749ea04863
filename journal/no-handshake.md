# A save with no handshake

[docs/connections.md](../docs/connections.md) describes the result. This replaces the choices in [connections.md](connections.md) on TLS, dead
connections, relays and bulk.

## The problem

With 900 servers a file's ten holders are nearly always strangers to the device, so the usual first save was the slow one: 400 ms at the median, half of it
TCP and TLS. And the code that kept connections alive made overload worse. After half a second of silence it pinged, dialled twice and asked a relay, each of
which cost a slow server more than the request had.

## The options

Both were built on one session layer, so they differ only in what carries the packets. `849ebd1` is sealed TCP alone, and `995fdda` adds datagrams.
`python -m bench.field peak --servers 15 --rate 50 --households 30 --files 800 --seconds 60 --visits 2`, one 8-core machine for each run, seeds 1 and 2,
as median / p99 in ms. The floor was 78 to 81 / 106 to 131.

| | TLS (0.2.0) | Sealed TCP | Datagrams |
|---|---|---|---|
| A save on a connected device | 116 / 330, 136 / 366 | 131 / 361, 166 / 474 | 113 / 307, 146 / 375 |
| With no connections and no cache | 366 / 505, 410 / 596 | 333 / 477, 401 / 675 | 229 / 582, 290 / 433 |
| With no connections, but a claim and the chunk | 270 / 775, 305 / 397 | 194 / 371, 253 / 363 | 113 / 172, 144 / 238 |
| A small read with no connections | 198 / 462, 282 / 368 | 160 / 281, 212 / 386 | 78 / 171, 117 / 196 |
| Packets a second at the doubled peak | 18,000 | 27,000 | 13,000 |

Datagrams won every cold row by a round trip. The TCP column is somewhat unfair to TCP: it pays for echoes that a design for TCP alone could drop.
A connected device gained nothing from either. Its time goes on disks and on needing two rounds; see [field-tail.md](field-tail.md).

The price is code and processor time. `net/` grew from 1,486 to about 3,070 lines, since it now does what the kernel and OpenSSL did, and on loopback a save
costs the device more than before.

On a quiet machine with 30 servers, the finished design did help a connected device too. Over six seeds, alternately with 0.2.0, its p99 went from 314–390 ms to 275–301,
which is 2.20 to 2.40 times the floor's. A new device's first save went from about 400 ms to 240. Saves of 100 kB to 2 MB, which are now paced, became 11 to 30% slower.

## Decisions inside it

**Remember requests, or make them all harmless to repeat?** A stateless server is simpler. But then every probe of a slow server repeats its work, which is the
collapse again, and no refusal proves anything. So a session remembers numbers, and keeps replies briefly.

**Counters or random nonces?** A counter is the usual choice, and wrong here. A TCP connection dies when a machine is restored from a snapshot. A datagram session
does not, so the copy would reuse nonces, and would be handed the reply to its other self's read.

**Stopping replays with clocks,** as TLS 1.3's early data does, was designed and dropped. It needs a window, a rule for restarts and a round trip for every wrong clock, and still
fails when a server's clock steps back. Instead only requests that are harmless at any delay go early, and their refusals count for nothing.

**A rejection that proves something.** The first draft let a server say how long it had been running, so that a revoked device could still report "refused". An independent
reading found three schedules that break it, and it went. That reading found twelve more holes before the code had run. The worst was that the cookie for a forged address was
also sent on the caller's stream, which defeated the limit of three times. `model/replays.py` now checks the rules, with nine planted bugs.

**An edit that reaches too few servers.** 0.2.0 waited for seven connections before it sent a write, so it could say "unavailable". Now the write leaves first, and the honest
answer is "unknown". The device still says "unavailable" when the system reports at once that there is no network, or that ports are closed.

## The uplink

Three controllers were tried on a modelled line (`tests/net/wire.py`), with ten servers.

| Controller | Result |
|---|---|
| Double the rate until echoes are late, then drop to the measured rate | Queues of 120 to 300 ms. The best of four peers is always the earliest sample, so it doubled two or three times too often |
| Each echo says when its packet left the queue; wait until the line is free, and steer the rate toward 8 ms of queue | 92 to 95% of the line at 5 to 100 Mbit/s, with a queue of 14 to 19 ms at p90. Chosen |
| The same, with the rate held to 1.4 times what was really sent | Right on a thin line, where the rate had swung to three times the line's. On a fast one, pauses between saves counted as slowness and large saves took twice as long. So it applies only below 3 Mbit/s |

In the field (`neighbour --easy --servers 12`), small saves beside another device's large ones had a p99 of 103 ms, against 69 alone. With 0.2.0 it was 598 against 73. The large ones
took 707 ms at the median, against 745.

Giving way to another program's queue for ever would starve an upload, so after a while the sender competes. The first rule for that was two seconds of queue. A 1 Mbit/s line's own
queue met it, and half of the streams then starved. Now the sender must first have gone down to almost nothing.

## What failed

**Probes became the new ladder.** The guess was that a probe costs a server a twentieth of a request, so the first version probed after at most twice the least round trip plus 80 ms. With
20 servers on two cores, requests queued for longer than that, every one was probed for, and those whose probes queued too moved to TCP. A probe really costs about a third of a small read.
That version confirmed 56% and 67% of saves where 0.2.0 confirmed 92%. With the wait following the measured mean, and probes charged at their price, it confirmed 99%.

**Failing quickly, then waiting blindly.** 0.2.0 failed an operation after six refusals for overload, which lost 28 operations to a blackout of 3 s. Waiting instead kept the servers busy refusing,
since ten refusals cost about as much as the read. Now a device asks one holder first.

**A server's small replies starved its large ones.** They were charged to the rate but not held by it, so on a thin uplink the line never seemed free again, and a fetch of 378 kB waited
for over 30 s. The audit found it in the field. Now the queue makes way only briefly, and each of a server's streams may always have 5 kB on its way.

**One system call for each datagram** woke the server four times for a small write. Linux can send and receive a message's datagrams in one call.

**A stream that had answered long ago** was taken for a way round a total blackout, and requests moved to it waited for its replacement. They now move only when it answers again.

**A relay won the race as a blackout ended.** The first server to answer again became the relay for the other nine, which were only a probe behind, and they
stayed relayed until the review at 15 s. Medians were doubled for 12 s after a blackout of 3. The clue was that this ended in one step. Now a direct reply
ends the trial, and a relayed link tries the direct way at once. All is normal after 3 s.

**After a change of network, requests moved to a stream that had died with the socket,** and waited 2 s for it. Now the socket's error ends both.

**One stall cut a server off for good.** It was paused for 10 s during its first request, and took that for the round trip. So it would probe after 26 s and try a stream after
53 s, but a silent session ends at 30 s, and the next began with the same estimate. Its datagrams were then blocked, and no reply could ever correct it. The simulator showed it as a share that was never
repaired. Both waits now have a ceiling. With 2 s for probes, reaching the stream could take 10.2 s, just over an operation's patience, so it is 1.5 s. The mean has none: it also ranks slow servers, and one reply corrects it.

## Not built

- A native module for sealing and sending. The profile of a small save is flat, with `net/` at 30% of a server's time and 45% of a device's.
- Forward error correction. Seven of ten already hides one lost packet.
- Remembering servers' distances in the device's folder. A new process picks five suppliers of chunks blindly.
