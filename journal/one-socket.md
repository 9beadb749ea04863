# One socket, one timer, one record of a request

[The design](../docs/design.md#the-network) describes the result. The packets are those of 0.3.0, with one new kind.

## The problem

0.3.0 had a connected UDP socket for each peer, and up to one stream. A device with 60 servers and `ulimit -n 78` failed its seventh 200 kB file and blamed
the servers, and `grid up --servers 1000` ran the machine out of ports. Each request was also recorded twice, and each session had a timer.

## Options

| | For | Against |
|---|---|---|
| Close the least used sockets | Small | A session that loses its socket loses its replies in flight. 1,000 servers still need some 20 ports each |
| **One unconnected socket** | One descriptor, and one waking for ten replies | It is not told that a port is closed |
| A server calls from its listening port | What NAT will want | A server that calls itself has both ends of a session on one socket. Left until NAT needs it |

A closed port is still known at once on Linux, through `IP_RECVERR`: the error quotes the datagram, and so the session's id. Elsewhere it takes the 0.4 s of
silence and a refused dial. Three things were not obvious:

- A queued error fails the *next* send, to whichever server, so a send is repeated after the queue has been read.
- libuv stops polling a socket that has reported an error, so under uvloop the reader is added again.
- A router can get stuck on one socket. It is replaced only if no server at all has been heard since the stuck request left, or since
  datagrams were last retested. Without the second rule, one late reply kept a device on TCP for good, which random faults found (`tests/net/test_anything.py`).

Streams are bounded, at a quarter of the descriptors.

## Datagrams that half work

`python -m bench.field lines poor --easy --servers 10`, one run each on a busy machine, as median / p99 in ms. The save needs a claim, so it takes two rounds.

| | 0.3.0: save | read | Per-server count, one test datagram: save | Chosen: save | read |
|---|---|---|---|---|---|
| Clean | 93 / 99 | 43 / 50 | 94 / 101 | 98 / 119 | 48 / 61 |
| UDP blocked | 96 / 111 | 46 / 53 | 95 / 111 | 105 / 177 | 56 / 108 |
| Full datagrams lost going out | 1,101 / 1,471 | 55 / 166 | 99 / 165 | 99 / 135 | 47 / 61 |
| The same coming in | 97 / 195 | 445 / 612 | 95 / 199 | 94 / 112 | 46 / 79 |
| 30% lost each way | 1,135 / 3,389 | 732 / 1,083 | 222 / 1,311 | 95 / 132 | 47 / 1,164 |
| Policed to 50 a second | 1,141 / 5,556 | 1,638 / 3,003 | 99 / 530 | 99 / 192 | 49 / 127 |

0.3.0 trusted datagrams again on hearing any one. The first cure counted losses for each server and tested with one full datagram. That test passes half the
time at 30% loss, and each server had to learn for itself. The chosen one counts for the whole network too, and needs eight echoes in a row, both ways full.
A network that only *delays* datagrams is not noticed.

The test for 30% loss found an older fault: a request that the server did not even have was probed as seldom as one that it was working on, and after three
lost probes took 30 s.

## The other faults

- **Resent requests were counted as round trips.** Dropping those samples alone would never learn that a server has slowed down, and would probe it for
  ever. So the probe's wait doubles until there is a clean sample, as in TCP.
- **A proved address** was a number set to infinity. It now ends with the cookie's half hour, and the last cookie is still accepted so that nobody notices.
- **Replayed openings** took their member's sessions. Requiring the epoch before a session counts would have cost every cold request a round trip. Instead such
  sessions are few, and make way. `Watch` may no longer be early, since a replayed one holds a place for 25 s.
- **After a blackout** ten sessions probed at the same moments, a second apart. Their gaps are now random, and the first answer wakes the rest.

## Processor time

`bench/roofline/compare.py` on two busy 8-core machines, each commit and its parent in turn, as the median of six ratios to bare. Single runs differ by a quarter.

| | Save: server | device | Read: server | device |
|---|---|---|---|---|
| Before one socket, timer and record | 3.95 | 4.2 | 5.4 | 3.45 |
| With them (`3c70cf7`) | 3.95 | 3.7 | 5.15 | 3.0 |
| Before native packets and sockets | 3.8 | 3.7 | 5.45 | 3.1 |
| With them, and a short way through `Call` (`427a1ee`) | 3.6 | 3.5 | 4.6 | 2.75 |

The guess was that cutting a request from 55 Python calls to 16 would gain a third. It gained a sixth. With cold caches each call that remained became dearer, and a send is mostly the kernel
waking the receiver.

The native module was first to use the system's OpenSSL, as the others do. Debian's 3.0 seals at 1.8 GB/s, against 4.7 for the copy inside `cryptography`, so it calls that library's cipher instead.
