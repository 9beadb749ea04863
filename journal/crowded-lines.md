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

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### The uplink

A home router queues 100 ms or more of whatever is sent too fast, and everyone on the line waits behind it. So each process keeps its messages in
a queue of its own (`uplink.py`), and lets them out at the rate of the line. It first guesses 20 Mbit/s, and corrects that within a round trip from the arrival times of *stamps* (`gauge.py`).
It then speeds up while *echoes* of its packets are prompt, and slows down when those of all servers are late (`pace.py`). A delay that stays is another program's, or a longer route's.
The process puts up with that, and so competes as TCP would.

Small edits leave before large saves, and a large save's shares for its three slowest holders leave last. Time in the queue never counts against a server.

### Replies

A process asks for no more than its downlink can bring (`downlink.py`). Reads wait on the device, smaller ones first, once the replies that it expects fill a window.
Claims go first, and the window [puts up with late servers](bugs/joins-starve-on-full-servers.md#the-window).
That wait counts against no server and no timeout. A reply keeps its room only while new pieces of it come, so three servers cannot hold the window.
Each stream also has a window of its own, since the far end or a relay may be the thinnest part.

### A slow line

Every wait for a server is lengthened by the *lag* of the machine's own line, up to 6.5 s a round trip (`lag.py`). That is 0 unless more than three servers show one of two things: no small answer comes within 1.5 s,
or replies arrive slowly, piece by piece. A reply that keeps arriving is not given up, and a server waits for as long as its caller goes on reading.

### A volunteer's cap

`bandwidth` in a server's settings limits messages of over 32 KiB, in each direction (`cap.py`). Smaller ones pass them and are not counted. What the server sends waits in
its own queue. For what it receives, each echo tells the sender the cap, and how long to pause so that all senders together keep to it. The sender holds back only its large
messages to that server, for at most a second at a time.

Shares of [stripes](../docs/design.md#large-saves) also have a rate of their own, of 48 Mbit/s at most, which is cut whenever the server's line queues (`headroom.py`).

A new sender knows nothing of the cap for its first round trip, and pauses afterwards to make up for that. Over 100 senders at once, or a program that ignores echoes, can exceed it.

### Repeats

Probes, dials after silence, new sessions, polls after a failure and operations that start again all draw on one allowance, which answers earn (`budget.py`).
A fault therefore adds little to the work that servers are offered.

While four of a file's holders answer late, a device also lets fewer saves and reads be under way at once (`peers/window.py`): down to eight, or two if they say that they are overloaded.
The others wait on the device, where files take turns and edits to one file become one save.
