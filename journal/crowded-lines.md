# Uploads beside other programs, and replies on a thin line

Figures are single runs of `python -m bench.field lines --easy --servers 10 --seconds 10` on a busy machine, unless they are from the model in `tests/net/`.

## Uploads starved

The pace gives way to any queue. It had one escape: a second spent below 60 kB/s with 24 ms of queue. Two things defeated that. A session that opens behind
CUBIC's queue takes most of it for the route. And at a low rate a packet's own length seems to explain the delay, so a route that had grown by 30 ms settled at
62 kB/s, just above the threshold.

| Option | Why not |
|---|---|
| Never go below a share of the line | The line's rate is unknown if the other flow came first |
| BBR's cycle | It keeps a queue of its own, which the neighbours' small saves wait in |
| Pause, and see whether the queue stays | Right, but each pause idles the line, and one late peer fakes it |
| **See whether the delivered rate falls while the queue stays** | Chosen. A line with only our packets in it delivers at one rate. It needs no pause and no threshold of delay |

| Share of 20 Mbit/s | 0.3.0 | Now |
|---|---|---|
| CUBIC began first | 0.06, and not saved in 80 s | 0.57, with 0.41 for CUBIC |
| CUBIC began second | 0.57 | 0.52, with 0.47 |
| The route grows by 12; 30; 200 ms (model) | 0.025 at 30 ms | 0.82; 0.93; 0.84 |

The first version put up with 2.5 times the others' delay, and called a fall to 0.7 a fall. After 200 ms more it kept a second of queue and got 0.35.
A route that has grown is never learnt as such, so until its sessions end an upload keeps up to 100 ms of queue on it.

## Replies flooded the downlink

Each session had a window, so ten of them could ask for 800 kB, against a router's 62 kB at 5 Mbit/s. Now the process has one.

| `cp -r` | 0.3.0 | The window alone | Its wait counts against no timeout |
|---|---|---|---|
| 200 files of 60 kB at 5 Mbit/s | 58 arrived | 26 | All, in 49 s |
| 20 of 1 MB | 2 | 3 | All, in 52 s |
| 200 of 60 kB at 10 Mbit/s | 193, and 4.1 times their bytes | All, 2.2 times | All, 2.1 times, in 22 s |
| 20 of 1 MB | 9 | All | All, in 23 s |

The window alone only moved the wait onto the device, where reads still took it for the servers' silence.

The first window grew on every reply that had lost nothing. Those come first, and the losses are learnt a probe later, so at 10 Mbit/s it had grown to 1.1 MB
before its first cut, and 27% was sent twice (model). It now grows only on replies that met little queue: 4%.

A window for *sending* datagrams, in place of their pace, was considered and dropped. It would send a save of 64 KiB as one burst of 250 kB, or take two round
trips over it.
