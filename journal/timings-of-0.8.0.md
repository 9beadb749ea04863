# Timing 0.8.0 beside 0.7.0, the baseline and Ceph

The release's figures were taken again, on seeds that had never been used. 0.7.0 is `83fd7d9a`, and [the baseline](baseline.md) is `3eaa5bd`, built with today's libraries.
Seeds 86101 to 86103 timed `14840cc3`. Everything else timed the final source, `0e5e8ddf`, which differs in a large save's choice of coders and in sharing.
Each of the two batches had a fresh 32-core AMD EPYC virtual machine. No operation failed, no answer was wrong, and no run was dropped. Cells with two figures are median / p99.

## The main job in the field

    python -m bench.field.pool --servers 30 --away 1 --mix aged --seconds 30 --jobs 1 --seeds SEED --install RELEASE/.venv

The baseline had only ever been timed on loopback. It runs in the field with two things that it lacks taken out of the benchmark: `--wait` in `bench/field/site.py`, and the import of `GetStatus` in `bench/field/crowd.py`.
On each seed 0.7.0 ran first, then 0.8.0, then the baseline. Times are in ms, with floors in brackets. *Withheld* is the time for which the 32 cores waited for the host, in a run of about 130 s.
At most 0.53% of packets were late in any third of a run, so none counts as starved.

| Seed | Release | Floor | A save | Over 350 ms | A new device's first save | Its first read | A read | Withheld, s |
|---|---|---|---|---|---|---|---|---|
| 86101 | Baseline | 79 / 113 | 263 / 1,138 (3.34 / 10.04) | 31.7% | 650 / 1,036 (8.26 / 9.14) | 262 / 392 (3.33 / 3.46) | 123 / 530 (1.56 / 4.68) | 4 |
| | 0.7.0 | 77 / 135 | 218 / 469 (2.83 / 3.48) | 5.9% | 343 / 497 (4.45 / 3.69) | 162 / 266 (2.10 / 1.97) | 97 / 191 (1.26 / 1.41) | 20 |
| | 0.8.0 | 89 / 136 | 196 / 394 (2.21 / 2.91) | 2.1% | 314 / 483 (3.54 / 3.56) | 100 / 150 (1.13 / 1.11) | 96 / 170 (1.08 / 1.25) | 4 |
| 86102 | Baseline | 94 / 134 | 245 / 1,084 (2.62 / 8.09) | 27.8% | 471 / 845 (5.03 / 6.31) | 289 / 510 (3.09 / 3.80) | 119 / 572 (1.28 / 4.27) | 1 |
| | 0.7.0 | 74 / 135 | 234 / 458 (3.14 / 3.40) | 8.2% | 367 / 483 (4.93 / 3.59) | 161 / 226 (2.16 / 1.68) | 103 / 186 (1.38 / 1.38) | 9 |
| | 0.8.0 | 74 / 134 | 212 / 392 (2.85 / 2.93) | 4.1% | 359 / 416 (4.83 / 3.11) | 95 / 135 (1.28 / 1.01) | 101 / 176 (1.35 / 1.32) | 39 |
| 86103 | Baseline | 95 / 134 | 258 / 1,056 (2.70 / 7.91) | 31.9% | 562 / 867 (5.89 / 6.49) | 297 / 580 (3.11 / 4.34) | 118 / 524 (1.24 / 3.92) | 4 |
| | 0.7.0 | 77 / 130 | 234 / 472 (3.06 / 3.64) | 9.0% | 348 / 455 (4.55 / 3.51) | 166 / 255 (2.17 / 1.96) | 103 / 187 (1.35 / 1.44) | 5 |
| | 0.8.0 | 73 / 128 | 209 / 391 (2.85 / 3.05) | 3.9% | 339 / 425 (4.64 / 3.32) | 109 / 139 (1.50 / 1.09) | 98 / 177 (1.34 / 1.38) | 1 |
| **Those pooled** | Baseline | 89 / 132 | 255 / 1,083 (2.86 / 8.18) | 30.5% | 560 / 1,036 (6.29 / 7.83) | 285 / 580 (3.20 / 4.38) | 120 / 541 (1.35 / 4.09) | |
| | 0.7.0 | 76 / 134 | 228 / 466 (3.00 / 3.47) | 7.7% | 349 / 497 (4.60 / 3.71) | 164 / 266 (2.16 / 1.98) | 101 / 188 (1.33 / 1.40) | |
| | 0.8.0 | 75 / 133 | 205 / 392 (2.73 / 2.95) | 3.4% | 327 / 483 (4.36 / 3.64) | 105 / 150 (1.40 / 1.13) | 97 / 173 (1.30 / 1.30) | |
| 86104 | 0.7.0 | 75 / 124 | 242 / 462 (3.21 / 3.71) | 8.4% | 380 / 490 (5.05 / 3.94) | 176 / 234 (2.34 / 1.88) | 106 / 176 (1.41 / 1.41) | 11 |
| | 0.8.0 | 74 / 126 | 213 / 397 (2.89 / 3.16) | 4.0% | 338 / 433 (4.58 / 3.45) | 107 / 130 (1.45 / 1.04) | 102 / 166 (1.39 / 1.32) | 22 |

- The median misses its target of 2.5 floors. Seed 86101's 2.21 owes much to a floor of 89 ms, against 77 in the run before. The floor's median jumps between runs of one seed, so compare releases in ms.
- **The p99 is on its target, not safely under it.** The pool meets 3.0, and two of four runs miss. The fourth run could not be pooled, because the first machine's waits were gone. It would probably bring the pool to about 3.0.
- [An earlier build](where-the-time-goes.md#three-more-seeds-on-a-later-build) took 0.91 / 0.91 of 0.7.0's time on other seeds, and this one 0.90 / 0.84. The two builds never ran on one seed, so the difference may be the seeds'.
- The new devices' p99 is the slowest of 15 to 27 in a run, and of 60 in the pool.
- Of 0.8.0's slowest 1%, by seed, 34, 58, 42 and 73% had to claim, 20, 11, 11 and 14% met a rival, and 9, 6, 18 and 5% queued.
- The whole machine used 1.01, 1.07, 0.99 and 0.99 times the processor time that it did with 0.7.0. With the baseline it used 0.63 to 0.72 times.

## Loopback

The field's benchmark has no loopback mode, so this is the job with which the baseline was always timed: `bench/saves.py --sizes 1M,128M --rate 0 --reads 0.3 --seconds 8 --seed SEED`.
The commands and the processor time followed in each round, with [the manual's commands](../docs/performance.md#processor-time). The host withheld under 2 s in each, but the third round was slower for all three releases.

| Seed | Release | A save, ms | A read, ms | `write`, ms | `get`, ms | Paced save, µs: server; device | Saturated |
|---|---|---|---|---|---|---|---|
| 86111 | Baseline | 3.68 / 6.16 | 1.41 / 2.45 | | | | |
| | 0.7.0 | 7.11 / 8.97 | 1.78 / 2.91 | 301 / 431 | 290 / 419 | 2,142; 4,469 | 1,690; 4,199 |
| | 0.8.0 | 7.03 / 9.67 | 1.87 / 3.23 | 298 / 415 | 284 / 402 | 2,433; 5,385 | 1,627; 3,997 |
| 86112 | Baseline | 3.91 / 6.47 | 1.45 / 2.42 | | | | |
| | 0.7.0 | 6.43 / 9.37 | 1.64 / 2.67 | 277 / 371 | 277 / 410 | 2,237; 4,732 | 1,635; 4,092 |
| | 0.8.0 | 6.37 / 9.58 | 1.73 / 2.96 | 287 / 373 | 273 / 318 | 2,089; 4,683 | 1,694; 4,031 |
| 86113 | Baseline | 5.51 / 9.10 | 1.94 / 3.17 | | | | |
| | 0.7.0 | 7.15 / 10.86 | 1.75 / 2.96 | 319 / 473 | 315 / 457 | 2,878; 6,226 | 1,897; 5,294 |
| | 0.8.0 | 8.87 / 11.73 | 2.41 / 3.71 | 362 / 450 | 409 / 485 | 2,692; 6,054 | 1,769; 4,865 |

**On loopback 0.8.0 has gained nothing.** Its saves' p99 and its reads were slower than 0.7.0's in all three rounds, and its saves take 1.6 to 1.9 times as long as the baseline's single round. Commands and processor time are level with 0.7.0's, and miss their targets of 150 ms and 0.7 times.

## Ceph in the field

Ten servers had the field's lines and disks. One household overwrote 1,000 bytes or 4 KiB at random places in four files of 64 MiB, ten times a second in an open loop, for 40 s in each case. One server was then stopped, and the next 30 s were timed. At the end a new client compared every byte.
Debian's Ceph 16.2.15 kept the files as 4 MiB objects coded 3+7, with `min_size` 7, near primaries, and no authentication or encryption. The script is not in this repository.
The six runs went side by side, on five cores each, and not in turn. At most 0.3% of packets were late. Cells give 1,000 bytes; 4 KiB, in ms.

| Seed | System | Connected | From a new client | As a server hangs | Longest wait then | Once it is known to be hung |
|---|---|---|---|---|---|---|
| 86121 | Ceph | 638 / 1,975; 642 / 2,064 | 1,223 / 2,458; 1,285 / 2,626 | 10,643 / 24,309; 10,719 / 24,282 | 25,405 | 641 / 1,687; 660 / 2,048 |
| | 0.8.0 | 235 / 297; 233 / 286 | 318 / 580; 341 / 812 | 263 / 326; 265 / 309 | 441 | 262 / 310; 265 / 330 |
| 86122 | Ceph | 592 / 2,903; 605 / 2,846 | 1,017 / 2,049; 1,006 / 2,183 | 12,813 / 25,588; 11,761 / 24,959 | 25,842 | 519 / 3,277; 570 / 3,208 |
| | 0.8.0 | 200 / 260; 201 / 261 | 273 / 604; 300 / 710 | 250 / 305; 250 / 319 | 321 | 252 / 300; 254 / 316 |
| 86123 | Ceph | 607 / 1,548; 634 / 1,422 | 1,175 / 2,894; 1,177 / 2,696 | 9,277 / 25,469; 11,129 / 24,536 | 27,231 | 638 / 3,626; 643 / 3,923 |
| | 0.8.0 | 229 / 302; 231 / 296 | 320 / 636; 337 / 773 | 286 / 381; 289 / 373 | 426 | 286 / 387; 285 / 372 |

Ceph waits for every live shard, the one 250 ms away included, and for a hung one until it is marked down. It is not made for such lines. Later releases of it, with quicker small writes, were not measured, and neither was Ceph on loopback this time.

## Starved rehearsals

Each script first ran once on two cores of a saturated machine. They measure that machine, and are listed for completeness. Saves, in ms:

| Rehearsal | Figures |
|---|---|
| The field, 11 servers, three saves a second; 3 to 8% of packets late | Baseline 159 / 306; 0.7.0, on seed 86101 but with another plan, 302 / 516 |
| Loopback | Baseline 14 / 25; 0.7.0 28 / 58; 0.8.0 33 / 62 |
| Beside Ceph, 4 KiB, connected; as a server hangs; 1 to 22% late | Ceph 583 / 991; 14,424 / 29,099. 0.8.0 315 / 410; 650 / 2,979 |
