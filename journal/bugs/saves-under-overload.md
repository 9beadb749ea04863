# Open: under overload some saves fail, and a very busy file falls behind

**Found by** the developers' benchmarks. Both now show in the simulator.

**Saves fail.** Servers that are past their capacity refuse new work, and a device tries again only until its timeout. Those edits end as `OverloadedError`, and are not applied. Waiting for ever would trade that for a hang.
[Earlier work](../credit.md) made it rarer.

**The busy file.** One writer made 156 saves a second to a file of 8 MiB, and three new devices a second made one each. Holders were 28 to 250 ms away. The writer's median wait in seconds, for saves begun after 8 to 12 s:

| Network | Now | 0.4.0 |
|---|---|---|
| Sessions, no loss | 0.34 | 0.14 |
| Packets, 1% loss | 1.2 | 21 |
| The same, with no new devices | 0.37 | |
| Packets, 1% loss and 0.5 ms of jitter | 25, and growing | |

Every save was confirmed. [Two](../credit.md#the-busiest-file) [fixes](long-edits-tip-a-batch.md) have ended the batches that went in parts. What is left depends on loss and reordering, and its cause has not been traced.

**Test.** Two expected failures in `tests/simulation/test_heavy_load.py`.
