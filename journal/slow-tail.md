# The slow tail: how many servers to ask

## The problem

An edit first fetches its chunks from three servers, and needs all three. At 1% packet loss one fetch in eight loses a
packet, and a loss costs several round trips. The write needs only seven of ten, so it has slack already.

## Options

`bench/saves.py --sizes 32M --rate 0 --link 40,20,1`: real TCP at 40 ms, 20 Mbit/s up and 1% loss each way, half reads,
two minutes and 500 to 750 operations of each kind. All variants also ask one more server when a reply is three round
trips overdue.

| Spare servers asked at once | Read p50 / p99, ms | Save p50 / p99, ms | Received for an operation, KB |
|---|---|---|---|
| 0 | 85 / 264 | 145 / 327 | 18.2 |
| 1 | 43 / 131 | 121 / 179 | 18.7 |
| 2 | 46 / 102 | 121 / 159 | 21.8 |
| 3 | 44 / 60 | 119 / 157 | 25.1 |

Asking later is no use on such a link: by the time a reply is clearly overdue, TCP has resent it. Three spares cost 7 KB
of a downlink, and stayed. The starting design's one spare leaves a read's p99 at three round trips.

Spares cost a send each, and a server's disk read. So a link under 8 ms gets one, as does a fetch of 11 to 32 chunks.
Bulk and repair get none.

## Near links

At first a near link got no spare for a fetch, on the guess that without packet loss there was no tail to cut. Then
`bench/timeline.py` learned to show the slowest 1% apart, and nearly all their extra wait was the third fetch's reply:
3.2 ms where it is usually 0.4. The write has three servers to spare and the fetch had none.

| Spares, three devices taking turns on one grid in memory | 0 | 1 | 2 |
|---|---|---|---|
| Back to back, p50 / p99 ms | 1.69 / 6.60 | 1.67 / 2.85 | 1.71 / 2.73 |
| With 8 ms between saves | 2.16 / 6.65 | 2.14 / 3.61 | 2.20 / 3.55 |

On a quiet machine with a disk, `dd61fc9` against `bc7d15b` back to back: p99 5.3, 5.0, 5.6 → 3.7, 3.5, 3.8 ms, for about
5% more CPU on the device and on each server.

## Servers that stall

A stalled disk looks like a paused server. The next fetch goes to the servers that acknowledged the last write first,
so a stalled one is asked at most once, and costs that save 2 ms plus three round trips. With three paused in mid-run,
back-to-back saves on a quiet machine had a p99 of 5.0 to 6.7 ms against 5.1 to 7.3 with none; the slowest took 11 to 24.

## TCP's pacing

With loss the save's median was 120 ms where it is 100 without. The guess was a shrunken congestion window. A trace
without loss showed otherwise: all seven acknowledgements came within 2 ms, at 55 ms, when they should have been spread
from 44 to 53. The machine used BBR, which sends two packets of each write and holds the third back, so no write was
whole until nearly all ten were. Changing the algorithm on an open connection left the pacing on, and so at first seemed
to clear BBR. It has to be chosen before connecting. One run each, at 20 Mbit/s:

| | BBR | Reno |
|---|---|---|
| A place just read, 40 ms, median ms (with Cubic in place of Reno) | 57.0 | 53.5 |
| 4 KiB at 40 ms and 1% loss, p50 / p99 | 114 / 158 | 98 / 130 |
| 1 MiB on that link, p50 | 1,716 | 1,769 |
| 1 MiB at 100 ms and 1% loss, p50 | 1,905 | 2,929 |

So a connection starts with Reno, which any user may choose, and returns to the system's choice with its first large
frame (`net/congestion.py`). That paces it for good, so [later small saves replace it](uplink.md#small-saves-after-an-upload).
