# The path of a warm save

## The problem

At the [baseline](baseline.md) a 4 KiB save took 2.3 to 3.4 times the floor back to back, and 4 to 5 times in an open
loop. The target is 2. An unaligned save is two round trips, a fetch from three and a write to ten, and the floor is one.

## Designs that would avoid the fetch (not built)

A save to a place that is cached takes 1.3 ms where the floor takes 1.2, so the fetch is the whole gap.

- **Cache the whole tree on the device.** It spares the path but not the two chunks, and is 32 MB for a 2 GB file.
- **Sign a patch, and merge it later.** The save is then one round trip, but it carries the patch and the previous
  patch's merged chunks: three chunks, 44 KB before any proof, against a limit of 50. Every read would consult the patches.

## What was tried

| Step | Commit | Evidence | Result |
|---|---|---|---|
| Tree walks in C | `254b9d2` | Two folds of a path in Python on every server | Server's CPU for a save about 1,040 → 915 µs, on a shared machine |
| Sync the log on the event loop while the disk is quick | `b5808a3` | Two thread hand-offs and GIL convoys in `strace` | → 830 µs |
| Run the save in the caller's task; cache links; take the first to acknowledge as sources | `ae20fd1`, `b477f22` | A count of bytecodes: link look-ups were 13% | 30,400 → about 25,000 bytecodes |
| Framing and TLS in C | `b9aee0e` | [wire.md](wire.md) | → 21,700; the wait did not move |
| Sources stay the same, and build the next tree while idle | `bd8435c` | `bench/timeline.py`: 410 to 500 µs for the first fetch's reply | → 335 to 350 µs; the save 2.69–3.15 → 2.62–2.92 ms |
| A queued edit fetches ahead | `06f615a` | Five saves a second at 40 ms: a queued save waited for four round trips | p90 201 → 158 ms, p99 237 → 202, one run each |
| Send to the quickest seven first, slowest of them first | `5a0b7f4`, reverted | The seventh reply is all that counts | Median 3.13–3.49 → 2.91–3.30 ms, but p99 5.4–5.9 → 6.3–6.9 |
| Send the fetch before setting the save up | `e240cd8` | The first fetch left 172 µs after the call | → 43 µs; the save 2.98 → 2.88 ms, two devices taking turns |
| A spare fetch | `bc7d15b` | [slow-tail.md](slow-tail.md) | p99 5.0–5.6 → 3.5–3.8 ms |
| Send before the last save is confirmed | `4bfe1c9` | [following.md](following.md) | For far links only |
| A local grid's servers do not preempt | `4008504` | Below | A fifth off a save that follows a pause |
| `O_DIRECT` or `O_DSYNC` for the log | Not built | Ten processes syncing 4.7 KB | 370 to 455 µs for all three ways |

## Who gets the processor

After a pause, each of a save's sends took 110 µs on a quiet machine and 30 on a busy one. The device was being preempted
twice in each save: the kernel woke the ten servers on about five of 32 processors, its own among them. Saves 12 ms
apart, six runs of 250 each, alternately; the floor was 1.22–1.37 ms, and 1.60–1.72 with the same pauses.

| Servers | p50 ms | p99 ms | Device preempted, each save |
|---|---|---|---|
| As they were | 3.72–4.67 | 5.6–6.6 | 1.7–1.9 |
| Under `SCHED_BATCH` | 3.20–4.08 | 4.0–5.5 | 0.1–0.2 |
| Each pinned to a processor | 3.02–3.56 | 4.1–4.9 | 1.1–1.5 |

A local grid uses `SCHED_BATCH`. Pinning was a little quicker, but would confine a server's threads and make two grids
collide. Neither means anything for servers on machines of their own, so this is a gain for loopback only.

## Against the baseline

`ab99bc0` and the baseline, timed alternately on a quiet machine. Back to back with 30% reads; ms, each run in order.

| | Baseline | Now |
|---|---|---|
| Floor, p50 | 1.66, 1.47, 1.17 | 1.24, 1.38, 1.34 |
| 1 MiB, save p50 | 2.98, 3.78, 2.97 | 2.39, 2.44, 2.33 |
| 1 MiB, save p99 | 4.92, 5.81, 4.43 | 3.65, 4.03, 3.37 |
| 128 MiB, save p50 | 3.42, 4.31, 3.37 | 2.77, 2.77, 2.59 |
| 128 MiB, save p99 | 5.71, 6.92, 7.19 | 4.29, 4.37, 4.15 |
| 128 MiB, read p50 | 1.27, 1.58, 1.21 | 1.04, 1.06, 1.00 |

Repair, quotas, overload control and the rules against liars were all added in between.

`8a954ca` against the baseline in the same way, by `bench/targets.py near`; p50 / p99 in ms, each run in order.

| | Baseline | `8a954ca` |
|---|---|---|
| Floor, p50 | 1.76, 1.34, 1.28 | 1.30, 1.30, 1.40 |
| Back to back | 3.96 / 11.3, 3.98 / 9.5, 4.01 / 9.6 | 2.36 / 3.2, 2.65 / 3.7, 2.45 / 3.4 |
| 50 a second | 6.53 / 15.6, 6.06 / 13.6, 6.80 / 16.6 | 4.07 / 8.4, 4.26 / 8.2, 4.18 / 8.0 |
| 100 a second, and as many reads | 6.01 / 16.1, 5.91 / 21.8, 6.12 / 18.4 | 4.65 / 11.1, 3.98 / 9.9, 4.47 / 10.8 |

And `2ccece9`, the last time:

| | Baseline | `2ccece9` |
|---|---|---|
| Floor, p50 | 1.80, 1.12, 1.30 | 1.23, 1.23, 1.62 |
| Back to back | 4.26 / 10.1, 3.41 / 7.8, 4.13 / 10.4 | 2.40 / 3.3, 2.35 / 3.3, 2.70 / 3.8 |
| 50 a second | 6.67 / 17.9, 6.35 / 15.6, 7.09 / 16.1 | 4.24 / 8.3, 4.37 / 8.3, 4.78 / 9.3 |
| 100 a second, and as many reads | 6.15 / 14.3, 5.99 / 16.4, 6.91 / 21.8 | 5.32 / 12.5, 4.42 / 10.3, 4.84 / 11.9 |

The processor matters as much as the last changes did. On a faster one, `8a954ca` saved back to back in 1.3 to 1.7 times the floor,
a server core took 4,740 to 5,720 small writes a second on 2 GiB, and eight rivals made 550 to 640 appends.

And `4298050` against `dc9f091`, which spans the last four changes in the first table and [the server's](server-path.md).
The host was slow during the first pair.

| | `4298050` | `dc9f091` |
|---|---|---|
| Floor, p50 | 1.71, 1.58, 1.35 | 1.81, 1.51, 1.40 |
| Back to back | 2.70 / 5.6, 2.91 / 5.2, 3.11 / 5.3 | 3.21 / 4.3, 2.53 / 3.5, 2.44 / 3.4 |
| 50 a second | 6.02 / 17.1, 5.55 / 11.1, 5.35 / 9.6 | 5.26 / 11.5, 4.53 / 8.1, 4.21 / 8.5 |
| 100 a second, and as many reads | 5.98 / 14.8, 5.36 / 13.2, 5.64 / 13.1 | 5.89 / 14.1, 4.83 / 11.0, 4.04 / 9.7 |

In an open loop the device spends 2.5 ms of CPU on a save that takes 4.2, against 1.8 back to back. Profiled after a
pause, its 14 sends are the largest item and no Python function comes near them.

## Where the time goes

`bench/timeline.py` (in release 0.1.0) before those changes, µs from the call, in a run whose floor was 1,247:

| Fetches sent | Third reply | First write sent | Seventh sent | First acknowledgement | Seventh | Returned |
|---|---|---|---|---|---|---|
| 189 | 697 | 977 | 1,247 | 2,043 | 2,534 | 2,615 |

`perf` puts the device's time at 49% interpreter, 31% kernel and 13% cryptography, with no Python function above 6% of
the bytecodes. A server needs 158 µs for a write when writes arrive in batches, and about 900 when it wakes for each one.

## Wrong guesses

- That the servers' Python was the cost. Their write path is 7,000 bytecodes; the rest is the kernel and cold caches.
- That fewer bytecodes would give a proportional gain. After an idle 15 ms every step takes about twice as long, whatever
  it runs, and the bare floor rises from 1.2 to 1.6 ms too. That is most of why an open loop at a low rate is slower.
- That `py-spy --nonblocking` would rank a server's functions. It gave a third of the samples to `fdatasync` and lost
  most of the rest. Counting bytecodes, and timing frames from the device, were steady even on a loaded machine.

## The least work for a small save, as of 0.8.0

| For each small save, a holder | Why it cannot do less |
|---|---|
| Checks one signature, its record, and the path against both roots | It may store nothing that it has not proved |
| Builds the new version's path in memory | Readers need it, and it spares every disk read |
| Writes one block of the log and syncs it | The acknowledgement means that. Saves that arrive together share the sync |
| Checks the notice's signature, and writes and syncs a second block | The call [returns only then](../docs/design.md#saving) |
| Writes a mirror of each block, without a sync | One bad sector must not make it forget a save unknowingly |
| Overwrites one sector beside its keys, without a sync | It [shows up a restored backup](../docs/design.md#old-disks) |
