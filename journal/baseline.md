# The baseline

The main job first worked from start to finish at commit `3eaa5bdf4733a8ba03049fc5274dd79eb13139c8`. Later versions
are timed against it with `bench/saves.py`, which drives only names that never change:

    path/to/baseline/.venv/bin/python bench/saves.py --sizes 1M,128M --rate 0 --reads 0.3 --seconds 8

It already had the claims and the first form of membership, but no repair.

## Its figures

A 32-core AMD EPYC virtual machine that ran nothing else; ten servers on loopback; unaligned 4 KiB saves. The floor is
ten bare processes that append and sync, timed in the same run. Milliseconds, as ranges over the runs.

| Load | Runs | Floor p50 / p99 | Save p50 | Save p99 | Read p50 |
|---|---|---|---|---|---|
| Back to back, 1 MiB file, 30% reads | 3 | 1.17–1.66 / 1.66–2.48 | 2.97–3.78 | 4.4–5.8 | 1.15–1.53 |
| The same, 128 MiB | 3 | the same | 3.37–4.31 | 5.7–7.2 | 1.21–1.58 |
| Back to back, 128 MiB, saves only | 3 | 1.36–1.71 / 1.80–2.60 | 4.24–4.67 | 9.8–12.8 | |
| Open loop, 50 saves and 50 reads a second, 1 and 512 MiB | 6 | 1.30–1.67 / 1.80–2.65 | 6.3–7.2 | 11.7–16.5 | 2.5–2.9 |

A save sent 40 KB, and cost the device 2.4 to 2.7 ms of CPU and each server 1.4 to 1.6 ms.
[save-path.md](save-path.md) has what happened next.
