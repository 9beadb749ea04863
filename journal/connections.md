# Connections on home lines

[The design](../docs/design.md#the-network) describes the result. This replaces the choices on TLS in
[wire.md](wire.md) and on pacing in [slow-tail.md](slow-tail.md) and [uplink.md](uplink.md).

## TLS from the standard library

The binding in C (last at `24de307~1`) needed OpenSSL's headers and `add_reader`, which Windows' event loop lacks.

| Option | Verdict |
|---|---|
| The loop's own TLS transport | It cannot run inside another connection's frames, which a relay needs, and has a 256 KiB buffer for each connection |
| `ssl.MemoryBIO` under a protocol | Chosen |
| QUIC, or Noise with early data | Either would save one of three round trips. The first is too slow in Python for bulk, and the second is not TLS. Not built |
| Resumption | In TLS 1.3 it saves a round trip only with early data, which `ssl` lacks. Not built |
| TCP Fast Open | A server needs a sysctl for it, and a device needs an earlier visit, which is rare among 900 servers. Not built |

Both ends in one process, twice each, on a busy machine:

| | C | `ssl` |
|---|---|---|
| CPU to echo 2.5 KB, µs | 26, 27 | 33, 30 |
| CPU to echo 377 KB, µs | 818, 760 | 877, 712 |
| An idle connection's end, KiB | 16 | 19 |
| The same after bulk | 17 | 185 |

Whole transfers of 2 GiB on a quiet 8-core machine (`bench/bulk.py`, in MB/s, in turn). The later columns also have this
release's store and client.

| | 0.1.0 | `ssl`, 64 KiB at a time | 512 KiB at a time |
|---|---|---|---|
| Up | 138, 178 | 164, 154 | 156, 173 |
| Down | 682, 682 | 455, 491 | 540, 463 |

Leaving out the pieces described below changed nothing beyond the noise. The download's loss is probably that `ssl` returns
one record of 16 KiB for each call, giving up the GIL each time, and cannot be told to prefer AES-128.

OpenSSL's memory buffers never shrink, so data passes through them 64 KiB at a time. The key was first loaded through
`memfd_create`, which conda-forge's Python 3.13 turned out to lack; it now goes through a pipe.

## Congestion control

The release chose Reno for small saves, went back to the system's for bulk, and then redialled to be rid of pacing. That was
tuned back to back on one even link. This trial used bare TLS echoes on the field's lines, with 20 servers, 90 devices and
connections idle for seconds. Figures are p50 / p99 in ms, from 150 s with seed 2.

| Device / server | 2.5 KB to 7 of 9 | 5 KB | 25 KB | 3 KB from 3 of 3 | 12 KB | 25 KB | First reply, 7 of 10 |
|---|---|---|---|---|---|---|---|
| Reno / BBR, as released | 75 / 127 | 82 / 136 | 186 / 281 | 51 / 331 | 61 / 335 | 79 / 378 | 186 / 357 |
| BBR / BBR | 75 / 129 | 84 / 139 | 155 / 245 | 51 / 330 | 61 / 345 | 78 / 399 | 186 / 346 |
| The same, least RTO 50 ms | 75 / 129 | 84 / 139 | 156 / 259 | 51 / 208 | 61 / 198 | 80 / 239 | 186 / 345 |
| The same, 20 ms | 75 / 129 | 84 / 137 | 159 / 275 | 51 / 158 | 62 / 191 | 81 / 197 | 186 / 344 |
| Cubic / Cubic | 75 / 128 | 82 / 131 | 173 / 284 | 50 / 327 | 55 / 327 | 95 / 390 | 186 / 345 |
| The same, 20 ms | 75 / 127 | 82 / 137 | 169 / 279 | 50 / 160 | 56 / 168 | 99 / 224 | 186 / 344 |

Reno gains 2 ms at 5 KB and loses 30 at 25 KB, where slow start after idle costs it a round trip. So the choice and the
redialling went. The guess was that a lower least RTO would help saves. It does not, because seven of nine already hides a
loss; it halves the tail wherever nothing is spare. With 3 of 4 replies (seed 1) the p99 was 65 to 89 ms whatever the setting.

## Dead connections

Closing a connection after a second of silence would be simplest. It was not built: a stalled or overloaded server would
lose all its connections at the worst moment. The rule is to replace one only when another opens while it still says nothing.

Three things were missing from the first version (`24de307`), and only the field showed them. A save after forgotten
connections took 4.8 s there, though the simulator's test passed:

- The caller was told of the failure and left to retry, which went through its whole search for holders: 1.5 to 2.6 s in the
  simulator. Repeating the requests on the new connection made that 1.0 to 1.2 s.
- One save found its dead connections a few at a time. Now two of them condemn the idle ones.
- A claim is a request that a server may sit on, so it started no watch, and the save waited out 3 s first. The wrong guess
  here was the 3 s for connecting, which fitted the figures as well.

## Relays

The first design spliced raw TCP: the relay connects to the server's address and copies bytes. But a server names its own
address, so a member and a server together could have made any relay talk to any machine on its home network. The relay
now makes a TLS connection of its own, which costs one more round trip between the two servers, once.

Carrying tunnels on the device's existing connection to the relay would save two short round trips. It would need flow
control of its own, and would put a tunnel's bulk ahead of the device's requests to that server. Not built.

## Small requests beside bulk

`ls -l` took 26 s beside an upload, and 0.5 s alone.

| Option | Verdict |
|---|---|
| A second connection for bulk | The home router's queue stays full. Not built |
| `TCP_NOTSENT_LOWAT`, and pausing bulk | Windows lacks the option, and a mark low enough for 20 Mbit/s would cripple loopback. Not built |
| Smaller parts | They would have to be 16 KB, each with a header and a proof. Not built |
| Acknowledged pieces, in a window set by delay | Chosen. It needs nothing of the system, and has no modes |

Bare echoes beside an upload to ten servers on a 20 Mbit/s uplink, 15 s each. The wait is for seven of ten, p50 / p90 in ms.

| Chosen delay | Even 40 ms: wait | Upload, Mbit/s | The field's lines: wait | Upload |
|---|---|---|---|---|
| No upload | 41 / 42 | | 50 / 50 | |
| No pieces | 1,099 / 1,504 | 19.7 | 1,219 / 1,400 | 20.1 |
| 20 ms | 70 / 78 | 18.5 | 89 / 124 | 18.9 |
| 10 ms | 61 / 67 | 18.7 | 77 / 109 | 19.1 |
| 5 ms | 54 / 59 | 18.7 | 69 / 96 | 18.7 |

At 5 ms the seventh fastest server got a fifth less, so 10 was chosen. The first version had no slow start, and counted the
request that precedes every transfer as a small frame beside it: a window would have grown by only a quarter in each round
trip. With slow start, the last connection to begin took the others' queue for its own distance, so the least round trip
now comes from the handshake.
