# Large saves through holders with little bandwidth

With six of twelve servers at 10 kB/s, saving 1 MB took 178 s on real processes, where the rate explains 36 s. The simulator gave 166 s, so its requests could be listed.
The first guess was that the writer timed out and sent its share again. It sent it once.

1. The quick holders stored the version at once. The slow ones heard of it, and rebuilt it from three shares through the cap that the write was still waiting for.
   Each of the four senders got a like part. Repair now keeps to a fifth of the limit while large requests wait for it. Stopping it altogether would let endless uploads starve a rescue.
2. A save of 3 MB did not get through at all. After 30 s without a finished part, the writer asked whether seven holders might still answer, and left out those that
   had all their parts and so owed nothing.

| Simulator, one run each | Before | With the first change | With both | The rate allows |
|---|---|---|---|---|
| 1 MB | 166 s | | 54 s | 36 s |
| Two of 1 MB at once | 262 s | | 78 s | 72 s |
| 3 MB | fails | fails | 148 s | 108 s |

Saves of 1 MB are one message, which the second change does not touch. What remains is repair's first portion, of 14 s, and its fifth.
