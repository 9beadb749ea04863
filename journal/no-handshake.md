# A save with no handshake

[The design](../docs/design.md#the-network) describes the result. This replaces the choices in [connections.md](connections.md) on TLS, dead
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

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Sessions

A process calls every server from one UDP socket. A session is not tied to an address, so it survives a router that forgets it. Nothing keeps it alive: a caller drops it after 45 s
without an answer, and a server after 60 s without a packet. A server that has lost one says so, and the caller opens another.
There it repeats its unanswered requests. Those that left over 30 s ago fail instead, so that a pile of them is not sent at once.

### Lost packets

Only the caller keeps time. When a reply is a little later than usual, or after 1.5 s at most, it *probes*, by sending the request's last piece again.

| The server | Answers |
|---|---|
| Lacks some pieces | Which ones it has. It also says so unasked when a last piece comes and others are missing |
| Is working on the request | That it holds it |
| Has replied | The reply's last piece. The caller then asks for the pieces that it lacks |

### TCP

The same packets also travel on a TCP *stream* to the same port, each after its length in four bytes. A caller dials one:

- for a request or reply of over 32 KiB, except for the writes of one save of up to 170 kB on a free line;
- when it has 64 KiB outstanding with one server, so that TCP's congestion control takes over;
- when datagrams go unanswered for 0.4 s, or up to 3 s if the server has lately been slow;
- when over 8% of datagrams are lost, to one server or to all.

In the last two cases the caller keeps to the stream until full datagrams get through again. A process has at most 512 streams, or a quarter of its limit on open files.
A stream that stalls is replaced by one with smaller segments, in case the line drops full ones. A name's last good addresses are used at once, and looked up again in the background,
so a name server's outage stops nothing.

### Replays

| Replayed | Why it does no harm |
|---|---|
| A reply | It names a random tag that the caller drew for one request, and is sealed under that session's keys. It cannot answer a later read |
| A request, while the server has the session | The server remembers which numbers it has carried out |
| A request that has the epoch, after the server has lost the session | A replayed opening gets a new epoch |
| An *early* request, sent before the welcome came | It is carried out again, as if the network had delayed it, and only the caller could read the reply. Only reads, claims, small writes and notices may be early. The rest, such as heartbeats, wait for the welcome |
| An opening | A server keeps at most 4,096 sessions whose callers have not shown the epoch, and drops the oldest. So they cannot use up their member's sessions |
| Any request of a revoked key | The server checks the roster at each opening, and at each request |

A refusal of an early request does not show that the request will never be carried out. That is one reason why a device
[never counts refusals](../docs/design.md#exactly-once).

Anyone can put another's address on a datagram. Until the caller has shown the cookie that was sent to its address, a server sends there at most three times what
has come from there. A device with no cookie pads its first requests to a third of the replies that it expects. A cookie lasts an hour at most.

### Relays

A broken route, a firewall or a lack of IPv6 can cut a device off from servers that other servers reach. If four of them
hold one file, the device could not save it. So when a server is silent, and fewer than seven of the file's
holders answer, a device asks one of the three nearest holders that it does reach to be a *relay*. Above ten servers, a save or a read may also need
a poll of the council. If that fails, or takes over a second, the device asks for relays to the silent councillors too.

A server does the same for a fellow whose heartbeats reach it, while its own go unanswered.

The relay dials only servers of the roster, and passes nothing on until the server has proved its key. It then joins the two streams. It can delay or drop
packets, but not read or alter them. The device keeps trying the direct way.
