# What the fixes of 0.9.0 cost the main job

The fixes of room, shares and times touch every save: a device now signs only its holders' day, and asks for that before its first save. So `b2f58d55` was timed in turn with 0.8.0 (`e6ac60d3`), alone on 32 virtual AMD EPYC cores.

    python -m bench.field.pool --servers 30 --away 1 --mix aged --seconds 30 --jobs 1 --seeds SEED

Each cell has the median and p99. A floor is one bare message and one sync in the same run.

| Seed | Build | Floor, ms | Small save, ms | Over 350 ms | New device's first save, floors |
|---|---|---|---|---|---|
| 90101 | 0.8.0 | 78 / 119 | 218 / 380 | 3.3% | 4.21 / 3.33 |
| | `b2f58d55` | 77 / 119 | 220 / 381 | 2.8% | 4.10 / 3.37 |
| 90102 | 0.8.0 | 94 / 139 | 222 / 443 | 5.4% | 3.27 / 3.29 |
| | `b2f58d55` | 73 / 139 | 214 / 446 | 5.0% | 4.68 / 3.32 |
| 90103 | 0.8.0 | 94 / 124 | 228 / 416 | 6.1% | 3.88 / 3.74 |
| | `b2f58d55` | 82 / 126 | 229 / 423 | 6.3% | 4.20 / 3.42 |

The p99 is 1 to 7 ms longer, which is far less than the seeds differ. The median floor is unsteady, so medians in floors say little.

This job edits files that exist. It does not time a process's first save of a new file, which has a third round trip now.
