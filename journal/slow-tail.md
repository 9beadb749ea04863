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

Spares cost a send each, 30 µs on the path of a 2.7 ms save, and a server's disk read. So a link under 8 ms gets none
for a fetch and one for a read. A fetch of 11 to 32 chunks gets one, and bulk and repair get none.

## Servers that stall

A stalled disk looks like a paused server. The next fetch goes to the servers that acknowledged the last write first,
so a stalled one is asked at most once, and costs that save 2 ms plus three round trips. With three paused in mid-run,
back-to-back saves on a quiet machine had a p99 of 5.0 to 6.7 ms against 5.1 to 7.3 with none; the slowest took 11 to 24.

## Left

With loss the save's median is 120 ms where it is 100 without. The likely cause is that each connection's congestion
window shrinks, so that a 4 KB write no longer leaves in one flight; that was not confirmed.
