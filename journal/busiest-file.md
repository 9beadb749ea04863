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
| With three holders silent, one lost packet wasted a whole turn | Turns allow for a far seventh holder. After its first grant a claim asks after the others at once. One that waits over 2 s keeps its place |
