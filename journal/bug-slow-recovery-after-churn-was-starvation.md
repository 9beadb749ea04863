# Not a bug: files were unavailable for minutes after churn on a starved machine

**Found by** an independent tester of the core, on real processes. Thirteen servers had two to three minutes of kills, pauses and splits, with admissions and retirements.
Files then stayed unavailable for 65 to 137 s. The machine had 32 cores and a load of up to 90. Nothing was lost.

**What the records show.** In the two longest waits, many servers were still catching up, and the files came back with no save. So they were not [hidden by failed saves](bug-failed-saves-hide-a-file-until-the-next.md).
In both the grid had just passed 16 servers, which splits its groups. The tester did not measure the servers' wait for a processor.

**Reruns** used the same script, whose faults depend on timing. Times are upper bounds, since it first looks after 8 s.

| Run | All files readable after |
|---|---|
| Three of the tester's settings, on the shared machine | 11, 19 and 26 s |
| Nine admissions and seven retirements, with the split | 14 s |
| Everything on one core | Not after 158 s |
| That grid, once it was given all cores | 23 s more |

On one core the servers got 0.7 of it, and on average ten of them were waiting to run. `doctor` said that they were catching up, and reads said that a save was unfinished, as in the tester's runs.

**Conclusion.** Servers that lack processor time catch up slowly, and recover by themselves once they have it. Nothing was changed.

**Not settled.** In a further run, three files were still unreadable when the tester gave up, after 90 s. Its `check -r` took 46 s, against 1 s in the rerun, so it was probably starved too.
The holders' states were not kept, so failed saves cannot be ruled out there.
