# The busiest file could not drain a backlog

**The problem.** On 1,000 servers one file takes 156 scattered edits a second from one writer, and three from new devices. In the calm its saves took 0.71 s at the median and 2.0 at p99.
Once holders fell silent they took 17 s, and in the end 61. It has 5% of all saves, so it decides their p99.

`python -m bench.busiest` puts that load into the simulator, and `python -m bench.field ledger scattered` on real processes. A trace of each batch's steps, with the pacer's state beside it, showed these causes.

| Cause | Cure |
|---|---|
| **A turn carried one or two batches, however long it had been waited for.** Once the wait passed a second, the queue grew without end | A turn carries all that was queued as it began. Each new version renews it at the servers, and its last notice ends it |
| **The pacer took the process's own lag for a queue.** That process used 0.8 of a core. Echoes lay unread, sending less did not help, and on real processes the rate sank to 0.1 MB/s, where the load needs 5 | A timer measures the lag. So much of an echo's delay is excused, and so much more is sent ahead |
| A batch fetched its chunks from the version before it, which was still on its way. So a backlog left one batch at a time | It fetches from the last saved version, and the cache keeps what is in flight |
| After a route had grown, the rate sank until a packet's own length seemed to explain the delay, and stayed at 70 kB/s | The length counts at the rate that the line has delivered |
| Reordered packets counted as lost. That halved the rate and sent everything to TCP | Missing pieces count only if the request is still unanswered a moment later |
| With three holders silent, one lost packet wasted a whole turn | Turns allow for a far seventh holder. A claim that waits over 2 s keeps its place |

## Figures

The writer's p99 in seconds, for three seeds. The file was read back and checked each time, and no save failed.

| Real processes, alternately, 20 s, on a quiet machine | Before | After |
|---|---|---|
| `--easy`: 40 ms away. The target is 0.5 | 1.15, 0.61, 0.69 | 0.58, 0.43, 0.46 |
| `--flash --fast-lines`: uneven and lossy | 1.79, 1.87, 1.11 | 0.97, 1.18, 0.88 |

| The simulator, 12 s | Before | After |
|---|---|---|
| `--easy` | 0.79, 0.53, 0.57 | 0.41, 0.42, 0.38 |
| Uneven and lossy | 2.2, 1.1, 1.2 | 1.6, 0.8, 1.3 |
| `--rate 312` | 6.7, 2.5, 1.6 | 1.3, 1.8, 0.9 |
| `--jitter-ms 0.5` | 8.0, 6.3, 6.0 | 1.2, 1.3, 1.2 |
| `--away 3 --new-rate 2` | 15.2, 7.0, 2.8 | 3.7, 3.6, 1.8 |
| `--away 3` | 19.8, 16.7, 10.4 | 14.2, 12.0, 2.4 |

The new code alone also ran for 30 s, in seven fields side by side, with 1 to 4% late packets. It gave 0.62, 0.69 and 0.47 s at 40 ms; 0.93, 1.37 and 1.34 on lossy lines; 1.4 and 1.8 at twice the rate, where one field broke; and 14.5, 2.5 and 7.6 with three hung.
On 1,000 servers the file then took 0.94 s in the calm, 3.2 in the storm and 11 at worst.

What each cure gains by itself, by leaving it out in the simulator:

| Left out | `--rate 312` | `--away 3 --new-rate 2` |
|---|---|---|
| Nothing | 1.5, 1.3, 1.2 | 4.4, 5.6, 2.1 |
| The shared turn | 3.9, 1.7, 1.9 | 9.2, 6.0, 2.3 |
| Fetching from a saved version, and the larger cache | 1.3, 1.4, 1.1 | 9.1, 7.6, 1.7 |
| Renewing the turn | 2.1, 1.2, 1.1 | 12.1, 3.5, 2.3 |
| The notice that ends it | 1.3, 1.5, 1.1; new devices' median rises from 0.45 to 0.67 | 5.6, 4.1, 3.1 |
| Longer first turns | | 6.2, 5.2, 2.1 |

Keeping a claim's place looked like a loss in those seeds. In eight longer ones it brought new devices' mean p99 from 11.2 s to 7.6. A process that stalls for 20 to 100 ms at a time uploads 3 MiB in 1.5 s, and in 556 s without the pacer's cure.

**What gained nothing.** Asking after lost grants as soon as a claim has its first (`patches/ask-after-lost-grants.patch`): 7.6 s with it, 6.9 without. Larger first followers. The grown route was the first suspect, but it explained only the old test.

**The cost.** A new device that dies in its turn holds others up for 0.9 s, not 0.5. A busy file's cache may take 10 MiB, not 4. A lagging process may queue as much in the router as it lags.
Beside a busy writer 440 ms away, a near one now waits at most 0.92 s, against 1.65.

**What is left.** A turn takes a round trip to the seventh holder. At 250 ms, three new devices a second fill 76% of the time by themselves, and only combining their edits would help.
One process that also makes the file's 156 reads a second needs 0.85 of a core. It fell behind in two runs of six, to 28 and 41 s.

## A busy file whose holders lag

This was the first attempt. [The causes were found later](bugs/holders-that-lag.md).

In that run on 1,000 servers the second busiest file failed every save for 280 s, with six confirmations. It had two holders 250 ms away, and two new stand-ins. A holder that lacks an unsaved base must fetch all that is unsaved
before it can confirm more, and the writer added whole batches to that with every retry. The run before the cures above had no such file, but it lost other servers, so they may or may not have contributed.

The simulator shows a like stall only if repair is slowed. Four holders were made to miss writes for 8 or 25 s, and each fetch to take 5 s. Now a writer whose version too few have confirmed sends one edit at a time.
That cut the stall from about 48 s to 12, and from 96 to 24, in two seeds of five. The other three stayed at 48, 12 and 12. **It has not been tried at scale.**

With servers' uplinks of 1 Mbit/s the file still saved nothing for over a minute. A stand-in's first copy took 30 to 65 s there. Fetching 32 short spans at once, in place of 6, helped one seed and harmed another, so it was not kept.
If the writer's routes had also grown since it connected, its rate could stay near 30 kB/s for a minute.
