# Figures of 0.6.0, and of 0.8.0 before its speed work

In these runs the field kept key folders in memory, so their syncs cost nothing. They cannot be compared with [today's figures](../docs/performance.md#080-beside-070). Bold figures missed the target of the time.

## The main job with 0.6.0

`python -m bench.field.pool --servers 30 --away 1 --jobs 1 --mix aged --seconds 81 --seeds 41 42 43` on 32 cores, with one server hung and the seeds pooled. There are 50 saves and 50 reads a second, and twice that for the middle third.
Saves of up to 64 KiB come in short sittings, to large files, ledgers, directories and documents. In the *aged* mix most files were last saved a day ago, many by another device. Cells are median / p99.

| Release | Floor, ms | A save, ms | In floors | A new device's first: p99 in floors | A read's |
|---|---|---|---|---|---|
| Target | | | 2.2 / 2.5 | 3.75 | 1.4 |
| 0.6.0 | 79 / 130 | 209 / 419 | **2.65 / 3.23** | **4.04** | **1.66** |
| 0.5.0, in turn with that | 96 / 171 | 395 / over 1% failed | 4.11 | 17 | 376 |
| Shortly before 0.6.0, on another machine | 78 / 129 | 208 / 416 | **2.67 / 3.23** | 3.46 | **1.75** |
| 0.5.0, in turn with that | | 294 / 715 | 3.87 / 5.55 | 6.26 | 1.98 |

The host starved two of the runs in 0.5.0's first row, and 569 operations failed in one. So the second pair is the fairer comparison, though one of its runs was starved too. Nothing else failed.

A save takes [two synced rounds](../docs/design.md#saving), or three without a standing claim. Of [the slowest 1%](what-the-tail-waits-for.md), 29% had to claim, 28% met a rival, and 18% queued behind another save.

Shorter runs on 15 servers (`--servers 15 --away 1 2 --seconds 21`) end before servers put earlier versions away. No operation failed. 7 of the 24 runs were short of processor time, and are included.

| Servers hung, mix | Floor, ms | A save with 0.5.0, ms | With 0.6.0, ms | In floors | A new device's first: p99 in floors | A read's |
|---|---|---|---|---|---|---|
| Target | | | | 2.2 / 2.5 | 3.75 | 1.4 |
| One, new | 101 / 136 | 374 / 752 | 224 / 400 | 2.2 / **2.9** | 3.5 | 1.5 |
| One, aged | 95 / 130 | 353 / 730 | 221 / 467 | 2.3 / **3.6** | 3.4 | 1.6 |
| Two, new | 109 / 261 | 358 / 767 | 218 / 505 | 2.0 / 1.9 | 1.9 | 0.8 |
| Two, aged | 97 / 261 | 377 / 915 | 225 / 622 | 2.3 / 2.4 | 1.8 | 1.0 |

With households' uplinks of 5 Mbit/s (`--up-mbit 5 --mix aged`), the p99 is 1,142 ms. That is 2.7 times the one at 20, and the target is twice.

## An early 0.8.0 beside 0.7.0

The two releases ran in turn on 32 cores, three times each. Cells are the median of the runs' medians / of their p99s, with the range of the medians. No operation failed on loopback.
The differences are within the noise in the field. On loopback 0.8.0 may be a little slower.

| What | 0.7.0, ms | 0.8.0, ms |
|---|---|---|
| A save in [the field](../docs/performance.md#the-field): `python -m bench.field.pool --servers 15 --away 1 --mix aged --seeds 41 --seconds 21` | 220 / 396 (219 to 222) | 223 / 398 (218 to 224) |
| A save on loopback: `bench/saves.py --sizes 1M,128M --rate 0 --reads 0.3 --seconds 6` | 6.4 / 9.0 (5.9 to 7.0) | 6.8 / 9.7 (6.8 to 7.8) |
| A read of the smaller file in that run | 1.6 / 2.8 (1.5 to 1.7) | 1.7 / 2.9 (1.7 to 2.0) |
