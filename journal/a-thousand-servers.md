# A thousand servers through a storm

## On one machine

`bench.scale run long-storm` with 100 servers and a hundredth of the load failed no operation, on a machine that was busy with other work.

With 1,000 servers and 4% of the load on 32 idle cores, the calm took about 1% of a core for each server. The storm took all 32 cores, and the grid did not get over it: 17 of the 90 returning
servers did not start in time, which ended the run. In profiles of twelve servers, answering requests took a fifth of the time, probes for late answers 15%, and the groups' duties 9%. No function stood out.

## The question for several machines

One machine gives each of 1,000 servers a thirtieth of a core, and has none left for 6,000 operations a second. So it cannot tell a fault of membership from a lack of processors.
**With a quarter of a core for each server, and members' round trips and loss, do membership and the busiest files hold at the full load, through a storm, a return, a revocation and a power cut?**

Release 0.4.0 needed 98 cores for its servers and 37 for its devices in the calm. A save now has two rounds, and the load is also to be doubled.
So the smallest cluster that can answer has about 290 cores for servers and 130 for devices.

## The first run on several machines

1,000 servers on 36 machines of eight cores, and 2,000 devices in 112 processes on 16 more, at `ce25097c`. The conditions were [the third run's](#the-third-runs-figures). The checker found no wrong answer in any part.

**The storm.** Two of the devices' machines crashed on the first fault below, so their eighth of the record is missing. Of the other 990,000 saves, 12 failed and 6 ended as unknown. No read failed.

| Phase | Save median / p99, ms | The busiest file | Below the 1,000 busiest | Servers' cores |
|---|---|---|---|---|
| Calm | 250 / 2,390 | 714 / 2,000 | 245 / 1,706 | 118 |
| The first 21 s | 372 / 18,742 | 16,643 / 19,500 | 371 / 8,658 | 155 |
| The next 105 s | 245 / 16,643 | 2,913 / 30,146 | 226 / 905 | 135 |
| Servers return | 293 / 26,769 | 23,304 / 27,850 | 265 / 804 | 194 |
| The revocation | 372 / 30,749 | 29,555 / 31,991 | 329 / 2,745 | 197 |
| The next 189 s | 245 / 66,564 | 61,494 / 69,253 | 222 / 1,061 | 173 |

One machine's devices were short of processor time in the calm, which raises that row. Revoked keys had lost their power in all but a thousandth of the groups after three minutes.
When the load ended 97.7% of files had ten shares and the rest eight or nine; five minutes later 99.9% had ten.

**Twice the peak**, on the 940 that were left: no save failed, and 11 reads were refused as overloaded. The p99 went from 1.3 to 21 s, through the busiest file. Below the 1,000 busiest it went from 853 to 1,195 ms.

**Power cuts** of 5%, 36% and then all of the servers, at the peak. The first cost only time. When the second's servers came back, the grid collapsed: 1% of saves were confirmed.
Five minutes after the third, every processor was still busy, although the devices had been paused for 100 s.

## What it found

| Fault | Cause | Cure |
|---|---|---|
| `InvalidStateError` from a save, three times | The answers were enough, and a new view made them too few again before the task woke. It then asked an unfinished poll for its result | Wait again |
| Saves failed with "too few servers answered" | A 15% loss leaves about one council in 110 with under 14 of 21, and saves there need all ten holders. A lone absent holder had its 120 s of grace all the same, and a device gave up after 10 s. The simulator shows that; the run's own records do not say which groups failed | Such a device asks for the holder to be replaced now, and waits as it does for other stand-ins |
| The collapse | Servers that had just started were too busy to answer a knock in 2 s, so 594 took themselves for closed. That made 2,700 moves. Each move that a server learned sent a beat to every neighbour, no two address books agreed, and every swap carried hundreds of moves. So all stayed busy | A process whose timers ran late gives and takes no bad verdict on a port. A move is shown to six neighbours. A large swap is followed by a rest. At first one liar could renew that rest for ever, by naming a newer roster; now whoever has caused one causes no other for a while |
| 17 files stayed unavailable | A failed save on two holders could not be refuted, after slots had changed hands several times | See [doubts](bugs/doubts-outlast-churn.md) |

The three cures of the collapse were put on the running cluster together, so none has a figure of its own. After another cut of all servers, with the devices still paused,
ten of twelve sampled servers had caught up after 70 s. Before, none of six had after four minutes.

## A wrong guess on one machine

A join that has failed once waits for the server's budget, which members' retries keep low. So joins that never wait were tried ([patch](patches/joins-without-credit.patch)), in `bench.scale run restarts`
with 110 servers and 11% of the load on 32 cores, one run each. In the 18 s after a third came back, 246 saves a second were confirmed without it and 127 with it. After all came back it was 374 and 448.
Both ended with ten shares of every file. The devices' own processes were up to 5 s behind in both, so this shows no gain, and the patch was not kept.

## The second question

The collapse was only seen cured with the devices paused, and one machine saturates before it can say more. The busiest file's process was also at its limit, so its readers now have another.
**With those cures, the busiest file's and that for doubts, does the full load get through the storm, and does the grid recover under that load after a third of it loses power?** The same cluster can answer.

## The second run

Its calm saves took 226 ms at the median and 1.1 s at p99, and 81% of files had ten shares when the load ended. Its machines had older processors. One host withheld 64% of its time, and the first try at making the files failed, so that machine was replaced.

- **The busiest file** kept up: its worst p99 fell from 69 to 11 s, and none of its saves failed.
- **The collapse** no longer lasted. After a power cut of 36% of the servers, the share of saves confirmed in each 16 s was 44, 41, 48, 62, 81, 91, 95, 98 and 99%. In the first run it fell to 1%.
  58 servers still took themselves for closed, for about a minute. No file stayed unavailable. A cut of all servers was not repeated.
- **The storm was worse:** 22,555 saves failed or ended as unknown, against 18.

21,388 of those were to the second busiest file, at 84 saves a second. It had lost two holders, and two others were 250 ms away. From about when its stand-ins joined, and for 280 s,
its saves ended with "only 6 of the 7 holders needed confirmed it". A guess is that the stand-ins and the far two lacked the unsaved base, and that each retry made a newer one before they had it.
Twelve simulated runs of that load, six with those distances, failed no save. It is not known whether turns that carry a whole queue, which were new in this run, are to blame.

The other 1,167 came in the storm's first minute and while slots moved after the revocation. They were not traced.

## The third question

The simulator has since shown a stall like that file's, when repair is starved as in a storm, and a flood of endorsements after a third of the servers restart. Both are cured there, and the first on a small grid of processes too.
But that these were the causes at full size is an inference, and 32 cores cannot carry 1,000 servers through a storm even with few members.
**At the full load, does any busy file still stall in the storm, and how soon are saves confirmed after a third of the servers lose power?**
The servers took up to 211 cores before the network's share, so it needs the same 36 and 16 machines, for one storm and one power cut.

## The third run

At `ba4d3c87`, with 112 processes for devices; [its figures](#the-third-runs-figures) are below. It held 416 cores for 21 minutes. The roster was new, so other files lost other holders, and all cures ran together. One run cannot prove any one of them.

| | Second run | Third |
|---|---|---|
| Saves that failed or ended as unknown in the storm | 22,555 | 324 |
| The worst p99 of the busiest file | 10.8 s | 5.7 s |
| Files with ten shares when the load ended | 81% | 99.5% |
| After the power cut, 99% of saves are confirmed again from | about 130 s | about 80 s |

No busy file stalled. What is left has two kinds.

- 238 saves were to files with fewer than seven holders, and 133 errors named a short council. Such a group needs all ten slots filled before it can save, and saves went on failing there for two minutes.
- 86 saves and about 320 reads failed after the revocation, most as overloaded, while renewal and repair took the servers from 109 cores to 200. Shares also dipped then: a few sampled files had only six for some seconds.

## The third run's figures

1,000 servers ran on 36 virtual machines (8 cores, 32 GiB and one virtual disk each), and 2,000 devices in 112 processes on 16 more, with 50,000 files. From the
devices, 36% of the servers were 28 ms away, 33% 50, 25% 100 and 6% 250, and lost 0.4 to 2% of what they sent. Between two servers it was the sum of theirs.
Bandwidth was not capped, and the disks were not hard disks. The network was a user-space tunnel, which used some of those cores, and the hosts withheld 2 to 20% of the servers' time.
Encryption, validation, history and fsync were on. The scenario was `long-storm --pace 0.7`, at 3,000 saves and 3,000 reads a second. These figures are of one run.

### The storm

150 servers picked at random are paused, so they close nothing and answer nothing. Then 90 of them return: a third each with current, old and empty
disks. Last, the keeper revokes the other 60.

**The history checker found nothing, and every file was read whole afterwards. But the target that no save fails is missed.** Of 1.23 million saves, 324 failed or ended as unknown, and about as many reads failed.
238 of those saves came in the first two minutes, to files with fewer than seven holders left. The other 86 came after the revocation, which overloaded some servers.

![Save p99, saves confirmed, and files by number of shares through a storm](scale-0.6.0-storm.png)

| Phase | Saves: median / p99, ms | p99 of the busiest file | Below the 1,000 busiest | Reads: median / p99 | Servers' cores |
|---|---|---|---|---|---|
| Calm | 218 / 743 | 820 | 773 | 75 / 260 | 109 |
| The first 21 s | 418 / 11,886 | 5,491 | 10,980 | 130 / 5,072 | 162 |
| The next 105 s | 260 / 1,400 | 2,122 | 1,546 | 105 / 490 | 143 |
| Servers return, 21 s | 364 / 3,695 | 4,244 | 1,040 | 111 / 574 | 199 |
| The next 21 s | 372 / 2,972 | 4,594 | 924 | 111 / 453 | 203 |
| The revocation, 21 s | 379 / 4,244 | 4,686 | 2,122 | 113 / 1,961 | 201 |
| The next 189 s | 271 / 3,031 | 5,712 | 1,268 | 105 / 924 | 167 |

- The target is twice the calm p99, from 20 s into each phase. That is met in the storm (1.9 times), and missed after the return and the revocation (4).
- Revoked keys had lost their power over all 4,000 sampled files 200 s after the revocation.
- When the load ended, 99.5% of files had ten shares, and the rest eight or nine.

### Power cuts, and twice the peak

When 36% of the servers lost power for 10 s at the peak, no answer was wrong and no file was lost. In each 20 s from the cut, 61, 49, 51, 85 and 99.7% of saves were confirmed. Most of the others were refused as overloaded.
The checker took 204 regions byte by byte.

At twice the peak, in an earlier run, no save failed and 11 reads were refused. The p99 rose from 1.3 to 21 s, where the target is 1.5 times. That was the busiest file, before it was made quicker.
Below the 1,000 busiest files it rose 1.4 times.
