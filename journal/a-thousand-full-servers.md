# A thousand full servers

## The question for several machines

[The earlier runs](a-thousand-servers.md) of 1,000 servers had 500 shares on each, and the cooperative will have 222,000. Full servers have run only 30 at a time, on one machine.
There a server's groups have 29 neighbours, a council is most of the grid, and a cut of 36% hits nearly every group alike. With 1,000, each server has hundreds of neighbours, and a few groups lose most of their holders.
One machine cannot show that: 1,000 full servers take 870 GB of disk and about 400 GB of memory, and a storm among 1,000 empty ones already took all 32 cores.

**With 22 million files on 1,000 servers, at the full load, does any save fail or any answer go wrong through twice the peak, a power cut of 36%, and a storm with a return and a revocation? And where does the time go?**

The earlier runs took up to 211 cores for servers before the network's share, and about 100 for devices. A machine's disk has room for 17 full servers. So the smallest cluster that can answer has 60 machines of five cores for servers, and 16 of eight for devices.
The devices' machines are needed only once the servers are filled.

## Filling many machines

The fillers used to be random, which works only where one process signs for all ten holders. Now they follow from the plan's seed. Each machine derives every filler's key, which takes 45 microseconds, and signs only those that its own servers hold.
Signing once and copying would move 180 GB between machines.

Filling took 410 to 560 s on each machine. Started together, all 1,000 full servers listened within 16 s and had caught up within 42 s. The largest took 200 MB of memory in the calm.

## The first run

At `f8e2fe61`, with the distances, loss and load of [the run with 500 shares](where-the-time-goes.md). The scenarios were `double --pace 0.7`, `cut` and `long-storm --pace 0.7`, once each and in that order, on one grid.
Six machines' servers were profiled and the others traced. The hosts withheld 7 to 10% of the servers' 300 cores. The machines were held for 38 minutes, or 248 core-hours.

**The checker found no wrong answer. But the grid collapsed in the cut, and again after the revocation.** In the storm two of the devices' 16 machines had not finished checking when the cluster was given back, so an eighth of its record is missing.

### Where the time went

Times are in ms. Three numbers are the median, p90 and p99. The limit is [counted as before](where-the-time-goes.md#the-table).

| | The peak | Twice the peak |
|---|---|---|
| **A save** | **271 / 481 / 1,268** | **586 / 2,692 / 13,926** |
| The busiest file | 714 / 1,922 / 3,623 | 3,695 / 5,827 / 6,963 |
| Below the 1,000 busiest | 265 / 410 / 673 | 490 / 980 / 1,848 |
| Saves; reads that failed | None | 8; 2,634, of 126,000 each |
| **The limit:** two round trips to the seventh nearest holder | 155 / 209 / 240 | 205 / 213 / 510 |
| Until the version leaves | 58 / 189 / 871 | 128 / 1,922 / 13,385 |
| The write: half of the holders have answered | 60 / 107 / 155 | 113 / 197 / 350 |
| Seven, which ends the round | 105 / 128 / 260 | 144 / 299 / 541 |
| Nine | 120 / 265 / 379 | 271 / 552 / 1,061 |
| The last | 250 / 364 / 820 | 394 / 961 / 2,122 |
| The notice: seven | 105 / 128 / 255 | 141 / 282 / 471 |
| After that: the council's poll | 2 / 59 / 130 | 35 / 271 / 598 |
| **The mean wait of saves under 700 ms; of the others** | 96%; 4% of saves | 60%; 40% |
| On the line | 154; 207 | 171; 184 |
| A claim first | 32; 155 | 25; 102 |
| Fetching the chunk and sealing | 25; 135 | 35; 110 |
| Behind an earlier save of the file | 10; 353 | 11; 1,479 |
| After a lost race | 2; 130 | 1; 120 |
| Servers and queues | 30; 120 | 71; 211 |
| A request was repeated | 8; 36 | 44; 110 |
| The poll | 15; 38 | 48; 164 |
| **The servers' cores:** computing; in the kernel; withheld; idle | 122; 53; 28; 94 | 180; 63; 21; 34 |

At the peak the median save is 1.7 times its limit. The last saves were last because they waited behind earlier saves of their own file, which was the largest part for two in five of those over 700 ms.
A full server costs little more in the calm than an empty one: 150 cores against 142. The only function that was hot for its size alone was a linear search among the archive's cards, at 2.5%.
The most frequent request was the council's poll, twelve for each pair of a save and a read. On 30 servers one poll serves most files, so no earlier profile showed that.

### The cut

| From the cut | Saves confirmed in a second | Failed, of 30,000 | Median wait | Slots with a witness |
|---|---|---|---|---|
| 0 to 10 s, dark | 566 | 10,880 | 60 s | |
| 10 to 20 s | 350 | 10,060 | 55 s | 58% |
| 20 to 30 s | 402 | 6,855 | 47 s | 60% |
| 30 to 40 s | 416 | 2,762 | 40 s | 62% |
| 40 to 50 s | 1,142 | 879 | 33 s | 75% |
| 50 to 60 s | 2,141 | 424 | 27 s | 86% |
| 60 to 70 s | 2,837 | 168 | 20 s | 93% |

A cut of 36% blocks more than half of the groups, and each began to replace its holders within seconds, as it is meant to. Servers joined 3,300 of the 10,240 slots, nearly all after the old holders were back.
Every core was busy from the first seconds, so the returned servers needed 40 s to vote again, where a restart in the calm takes 20. The hottest function was the budget's review of waiting chores. In the end repair and history took a third of the processor while saves still waited 20 s.

### The storm

| Phase | Save median / p99 | Failed | Slots with a witness |
|---|---|---|---|
| Calm | 299 / 2,081 | 0 of 55,000 | All |
| The first 21 s | 906 / 19,117 | 121 | |
| The next 105 s | 453 / 21,107 | 1,876 | 85% |
| Servers return, 42 s | 1,400 / 28,407 or more | 673 | 85% |
| The revocation, 21 s | 906 / 21,960 | 468 | |
| The next 189 s | 5,174 / among the failures | 29,150 of 501,000 | 75% |

With 500 shares the same storm had failed 324 saves. Here only 38 joins finished in its first two minutes, and 40 to 80 a minute after the revocation. Half of the failures said that fewer than seven holders could answer.
When the load had ended 163 of 43,415 files were still unavailable, and 20 million repairs were waiting. One read called its file damaged, which it was not.

## The second question

The first run led to several changes: groups wait out a wide outage, renewals no longer cost votes, repair yields longer, and sessions outlast short silences. Each was tried on 30 servers or in the simulator.
But neither collapse had shown at that size as it did at 1,000. **With those changes, does the same grid get through the cut and the revocation?** It needs the same machines, for the same three scenarios.

## The second run

At `e4a5d3cb`, on machines with other processors, and with a new roster, so other files lost other holders. It held the machines for 52 minutes, or 336 core-hours. The calm took 161 cores against 150, and filling took 670 to 840 s, for a reason that was not found.
[scale.md](../docs/scale.md) has its figures. The checker again found no wrong answer, this time in the whole record. To let the last reading-back finish, the network's delays were taken off eight minutes after the storm's load had ended.

**The answer is no.** The cut was somewhat better, and the storm much worse. With one run of each, and all changes made together, neither difference can be put down to any one change.

| | First run | Second |
|---|---|---|
| The peak: median / p99, ms | 271 / 1,268 | 282 / 1,457 |
| Twice the peak | 586 / 13,926 | 837 / 10,765 |
| Reads refused at twice the peak | 2,634 | 500 |
| The cut: saves that failed | 32,200 | 22,800 |
| Slots that were joined in it | 3,300 | 840 |
| Saves confirmed in a second, 50 to 60 s after the return | 2,837 | 4,138 |
| The calm before the storm: p99, ms | 2,081 | 8,658 |
| The storm: saves that failed | 3% | 16% |
| The same for files below the 1,000 busiest, in the last 189 s | 2.8% | 5.9% |
| Joins that finished in the storm's first two minutes | 38 | 10 |
| Slots with a witness, in the last 189 s | 75% | 75% |
| Files that were unavailable at the end | 0.4% | 4.9% |

- **The cut.** Waiting out the outage worked as far as it went: servers' polls in the dark fell from 4,800 to 800 a second on the profiled tenth. But the returned servers still took 30 to 40 s to vote, since every machine was busy, [partly with waiting devices' polls](waiting-out-a-wide-outage.md#polls-that-cannot-succeed). By then the wait had run out.
  The devices' own processes were up to 2 s behind, so the benchmark was at its limit too. Machines that hold 17 servers also make a restart compete with 11 busy neighbours, which a volunteer's would not.
- **The storm** began two minutes after the cut's checks, and its calm was not yet calm. The busiest file lost four holders, which was not so in the first run, and confirmed 0.5% of its saves until the end. That alone is 59,000 of the 192,000 failures.
  But six more of the ten busiest, which had lost only one or two holders, were also failing after the revocation.
- **A wrong guess, or half of one.** The fall of witnesses after a revocation had been traced, in the simulator, to slow holders being replaced along with a revoked one. That was mended, and the fall stayed the same. But a stand-in votes file by file for two minutes before it counts as a witness or logs a join, so neither count shows that votes were lost.
- **What stands in the way.** The few joins were the first suspect. But the simulator shows the busiest file's stall with [a cause in its writer](bugs/joins-starve-on-full-servers.md), before and after these changes alike, which has since been fixed. Late servers alone give failures like those after the revocation. And history's repair took 4.5 of 21 cores throughout the storm, twice its part in the calm, while saves failed. [A later entry](votes-while-renewing.md) shows that this was no repair, and that votes were lost after all.

## The third question

Since the second run, five causes have been found and mended on a small scale. Devices took late servers for a full line, and kept only two calls under way behind them. Renewals piled up and cost votes.
Settling yielded for only a minute, and every comparison of history recomputed the digests of waiting files.
But on 30 starved servers renewals were slow and always ended, whereas on 1,000 they stalled, and no run on one machine has shown why.
**Do the votes now stay after a revocation, and do saves stop failing? If not, where does each slot without a vote wait?** It needs the same machines and scenarios, with a pause before the storm so that its calm is calm.

## The third run

At `2018eff9`, with a new roster, and a fifth of the servers profiled. It held the machines for 51 minutes, or 334 core-hours. Filling took 470 to 900 s. The hosts withheld 12% of the servers' time at the peak, against 7% in the second run.
The checker found no wrong answer in any of the four scenarios.

**Saves did not stop failing, and the cut was far worse.** The storm was spoilt by a mistake, so the question about votes has only half an answer.

| | Second run | Third |
|---|---|---|
| The peak: median / p99, ms | 282 / 1,457 | 330 / 2,438 |
| The same for files below the 1,000 busiest | 276 / 788 | 317 / 1,020 |
| Twice the peak | 837 / 10,765 | 773 / 21,960 |
| Saves; reads refused at twice the peak | 8; 500 | 35; 3,805 |
| The cut: saves that failed | 22,800 | 61,900 |
| Saves confirmed in a second, 50 to 60 s after the return | 4,138 | 1,030 |

Slower hosts explain some of the first four rows, and perhaps all. A loss through the devices' new patience with late servers is not ruled out.

### The cut

Half a minute after the cut, each profiled server that was up got nearly three times as many polls from other servers as in the second run. So groups seem to have been replacing holders that had already returned.
The likely cause is `15083179`, which came between the two runs. To keep the promise that saves resume within 30 s, it [shortens the wait in a wide outage](waiting-out-a-wide-outage.md#the-wait-broke-the-promise-of-30-s) on a slow grid, down to nothing. The simulator shows the same needless replacements and polls, but no failed save.

- **A wrong guess.** The first suspect was that devices now keep eight calls under way behind late servers, and not two. So the cut was repeated with two, and nothing else changed. That failed 103,700 saves.
  It began only three minutes after the first cut's checks, so it does not prove that two is worse. But it is no cure.
- **Not done: going back to the long wait.** It would trade a promise, which small slow grids keep today, for a cut that still failed 22,800 saves. A better rule would notice that the replacement cannot end in time either when every server is short of processor time. That has not been designed.

### The storm, and the mistake

A first storm was cancelled before its load began, to make room for the second cut. It left behind its copies of the disks that were to go back in time. On 23 of the 60 machines the next storm's script stopped at such a copy, just after it had paused that server. The script now removes them first.
So 23 servers hung from before the load, only 72 of the 150 victims vanished, and no disk went back in time. Some revoked servers were still running. The grid also had the backlog of two cuts. The budget did not cover another try.

| Phase | Save median, ms | Failed | Slots of profiled servers that could vote |
|---|---|---|---|
| Before the storm, with 23 servers hung | 552 | 4% | Nearly all |
| The first 126 s | 728 to 820 | 7% | Nearly all |
| Servers return, 42 s | 1,030 | 11% | 99% |
| The revocation, 21 s | 980 | 16% | |
| The next 189 s | 5,174 | 20% | 94%, of which 86 were witnesses |

In all 14% of saves failed. Twenty files of 50,000 were unavailable at the end, against 4.9%. The two storms differ too much to credit the code with that.

- **Where slots without a vote wait.** Two thirds were renewals that were gathering their certificate, and a fifth were publishing a view. The commonest setback was "too few endorsed it". So the next place to look is why late councillors do not endorse in time.
- **Busy files fail first, and need no storm.** With only 23 servers hung, the 2nd to 10th busiest files waited 37 s at the median, while files below the 1,000 busiest had a p99 of 1.7 s. Over half of all failures still said that fewer than seven holders could answer, and most of the rest that the servers were overloaded.
