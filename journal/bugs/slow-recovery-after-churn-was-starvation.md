# Open: files were unavailable for minutes after churn on a starved machine

**Found by** an independent tester of the core, on real processes. Thirteen servers had two to three minutes of kills, pauses and splits, with admissions and retirements.
Files then stayed unavailable for 65 to 137 s. The machine had 32 cores and a load of up to 90. Nothing was lost.

**What the records show.** In the two longest waits, many servers were still catching up, and the files came back with no save. So they were not [hidden by failed saves](failed-saves-hide-a-file-until-the-next.md).
In both the grid had just passed 16 servers, which splits its groups. The tester did not measure the servers' wait for a processor.

**Reruns** used the same script, whose faults depend on timing. Times are upper bounds, since it first looks after 8 s.

| Run | All files readable after |
|---|---|
| Three of the tester's settings, on the shared machine | 11, 19 and 26 s |
| Nine admissions and seven retirements, with the split | 14 s |
| Everything on one core | Not after 158 s |
| That grid, once it was given all cores | 23 s more |

On one core the servers got 0.7 of it, and on average ten of them were waiting to run. `doctor` said that they were catching up, and reads said that a save was unfinished, as in the tester's runs.

**Conclusion.** Servers that lack processor time catch up slowly, and recover by themselves once they have it. Nothing was changed. The simulator has since shown [the product's own part](#in-the-simulator).

**Not settled.** In a further run, three files were still unreadable when the tester gave up, after 90 s. Its `check -r` took 46 s, against 1 s in the rerun, so it was probably starved too.
The holders' states were not kept, so failed saves cannot be ruled out there.

## A second report

Another tester of the core ran 150 s of churn, wipes and revocations on 15 to 20 servers, joined by a delaying proxy, at a load of 130. Five minutes later, seven files could not be saved and three not read, and the run was ended.
`doctor` asked for a server that was no longer listed, though all others answered. Reruns with the same arguments waited until the end:

| Run | Load | Saves worked again after | The history |
|---|---|---|---|
| Two at once | 48 to 99 | 102 and 156 s | Held |
| Alone | 42 to 66 | Over 133 s, and at most 205 | Held |
| Servers reach each other without the proxy, so no cuts between them | 29 to 77 | 2 s | Held |
| Simulator: eight admissions, four retirements, kills, pauses and splits; three runs | | 0 to 9 s | Not checked |

In the slow runs the servers mostly waited longer for a processor than they ran, and so did the proxy that carries all their packets. In one, `status` called 24 groups unreadable meanwhile.
So the files were late, and none was stuck. No quiet machine was to be had, so the share of the delay that is the product's own was not measured.

The same tester saw saves stall for 25 to 110 s, also with 0.4.0, when three of 13 servers returned just as three others went. A save then needs every one of the ten that are up.
In nine simulated runs the longest stall was 4 to 11 s. Two reruns on real processes gave about 10 and 25 s, the second with servers waiting for a processor 60 to 80% of the time. Every stall ended by itself.

## In the simulator

Thirteen servers hold eight groups. Three return as three others go, and each request costs a fixed time.

| Requests a second that a server can answer | All 16 files take a save after |
|---|---|
| Unlimited | 2 s |
| 50 | 5 s |
| 29 | 215 s |
| 20, or 10 | Not within 300 s |

So there is a cliff, and the product makes it. The first polls fill the queues to over 4 s, which is a poll's timeout. Servers then answer polls that nobody waits for, and every duty asks again.
Queues stayed at 5 to 20 s, and about two thirds of all requests were polls. A group that cannot save waits for no budget.

| Built | Outcome |
|---|---|
| A server's poll waits longer, by twice the fourth highest lateness or round trip of its council | No change: over 300 s at 20 a second |
| Each duty also rests for four times that round trip | 76 s at 29 a second, and 237 to 287 s at 20. Not kept, since that is no cure and any slow line would pay for it |

Not tried: servers could drop polls that have waited longer than their askers do. In the simulator the cost is in receiving them, so it would show nothing.

**Tests,** both expected failures in `tests/simulation/test_heavy_load.py`. One has this case. In the other a third of the servers restart under a load that all 316 saves otherwise survive, and 34 to 61% fail on three seeds, much as in [the storm](../a-thousand-servers.md).
Those failures are true refusals or unknown outcomes, as in K63.
