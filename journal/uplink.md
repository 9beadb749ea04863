# Ten writes on one thin uplink

## The problem

Back to back, a save at 40 ms and 20 Mbit/s has a p99 of 100 ms. In an open loop at five a second it has 115 to 118, against a
target of 110. Its ten writes fill the uplink for 17 ms, and whatever arrives meanwhile waits. The benchmark had also given
every server the same round trip, which hid that the holder who decides the wait could be last in that queue.

Unless it says otherwise, a figure is one run of `bench/saves.py --link` on a busy machine, as p50 / p99 in ms.

## Sending the three spare writes later

`7d4ab56` held them back for half a round trip, to leave the uplink to the next save's fetch. `00f380b` removed it.

| p99 at five saves a second | At once | Later |
|---|---|---|
| 40 ms to all | 115 | 116 |
| The same with 1% loss | 132 | 160 |
| Uneven round trips | 126 | 116 to 119 |
| The same with 1% loss | 174 to 177 | 188 to 197 |

With loss the spares are what the slowest saves wait for.

## The order of the writes

The nearest K holders are written to first, the farthest of them leading. Three saves a second for 400 s.

| Round trips, ms | Loss | By share number | K = 7 | K = 8 | K = 9 |
|---|---|---|---|---|---|
| 30/100/20/60/250/45/25/100/35/50 | 0 | 100 / 116 | 96 / 113 | 97 / 114 | 99 / 115 |
| | 0.3% | 101 / 149 | 96 / 152 | 98 / 149 | 99 / 143 |
| | 1% | 111 / 180 | 107 / 184 | 111 / 164 | 112 / 175 |
| 38/22/57/100/29/44/51/100/33/26 | 0.3% | 95 / 127 | 86 / 122 | 91 / 117 | 89 / 121 |
| | 1% | 101 / 151 | 99 / 158 | 95 / 151 | 97 / 150 |

Seven has the best median and, with loss, the worst tail: in the slowest saves one of the seven has lost a packet. Eight was
chosen (`7d9931a`). The gain in the median is steady, and that in the p99 is within the noise.

## Small saves after an upload

A connection goes over to the system's congestion control with its first large frame ([slow-tail.md](slow-tail.md)). Under BBR
it is then paced for good, so the benchmark's figures held only for a device that had uploaded nothing. Since `d707b49` each
small save replaces one such connection.

| `--after-upload`, 40 ms | Before | After |
|---|---|---|
| Back to back | 99 / 101 | 96 / 97 |
| A place just read | 57 / 58 | 53 / 54 |
| Three a second | 100 / 114 | 96 / 111 |
| The same with 1% loss | 111 / 171 | 97 / 135 |

## Together

`d12f138` against `b4e9c8f`, alternately on a machine that ran nothing else, 60 s at five a second. The third run of
`b4e9c8f` passed its time limit while its host held its processors back, and gave no figures.

| | Before | After |
|---|---|---|
| 40 ms to all | 99 / 115, 99 / 118, 98 / 116 | 100 / 117, 99 / 114 |
| The second set of round trips, 0.3% loss | 97 / 134, 97 / 115, 97 / 136 | 93 / 147, 91 / 125 |
| After an upload, 1% loss | 112 / 167, 114 / 173, 108 / 185 | 101 / 146, 100 / 139 |

Three more runs each, with `2ccece9` in its place:

| | Before | After |
|---|---|---|
| 40 ms to all | 98 / 117, 98 / 123, 99 / 129 | 98 / 120, 98 / 114, 100 / 120 |
| The second set of round trips, 0.3% loss | 97 / 123, 97 / 121, 98 / 117 | 90 / 126, 89 / 146, 92 / 116 |
| After an upload, 1% loss | 109 / 151, 109 / 156, 112 / 180 | 99 / 148, 99 / 135, 102 / 149 |

So the order gains 7 ms at the median and nothing at the p99, where it may lose a little. Each p99 is about the third slowest of 300 saves.

## What is left

On equal links nothing moved, and 110 ms is met only up to about three saves a second. Ten copies of a smaller header would save
about 2.5 ms. The rest is the two chunks that an unaligned 4 KiB edit touches, coded ten times.
