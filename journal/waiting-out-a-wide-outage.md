# Waiting out a wide outage

## The problem

When 36% of [1,000 full servers](a-thousand-full-servers.md) lost power for 10 s, 32,000 saves failed and the grid had not recovered a minute later. About 3,300 slots changed hands, most of them after their holders were back.
[Roll calls](roll-calls.md) had made each replacement quick, and so all of them began in the same second. Every core was busy from then on, and the restarting servers had to compete with their own replacement.

A change of holder takes about 350 polls and 700 signature checks, and each is made twice, since the slot has to go back. The servers had a tenth of a core each to spare, so we tried to avoid that work and not to tune it.

## The design

`protocol/membership/outages.py` has the rules. No quorum, message or stored byte changes. Any replacement was already allowed at any time, and so was its delay.

| Choice | Why |
|---|---|
| A census of up to 64 neighbours | A council cannot tell: eight of its 21 are silent in most groups of a 36% cut, and also in the unlucky groups of a 15% storm, which do need stand-ins. Heartbeats take 7 s |
| At least ten must be silent | So one group's bad luck never counts, and a blocked save still takes about 3 s |
| Turns of 12 to 20 s | They spread the work if the servers stay away, and leave time for the promise of 30 s |
| Returns prolong the wait | Most takeovers came after the return, while the last servers were still starting |
| A restarted server waits too | It may lead a group before the other victims are up, and its own census then finds too few silent |
| Putting versions on the shelf waits like repair | It had no budget at all, and on 1,000 servers history took more processor time than the saves did |

**The price is paid in the dark.** Saves to groups that cannot save now wait until the servers are back, or 12 to 20 s. On 14 cores, where quick replacement worked, about 720 of 900 saves of those ten seconds take over 2 s, against 125 in an earlier run.
A server cannot know whether the grid has the capacity, so all wait. An outage of 30 s to two minutes still causes all the takeovers that block saves, only spread over 8 s. That was not measured at scale.

## Each step

`python -m bench.simulated_cut` counts requests exactly. Each row adds to the one above.

| | Takeovers | Servers' polls | Over 2 s: of 210 in the cut | Of 220 in the next 10 s |
|---|---|---|---|---|
| Before | 220 | 46,378 | 48 | 1 |
| A census of fellow holders | 16 | 17,563 | 140 | 36 |
| Of other councillors too | 0 | 13,617 | 151 | 37 |
| A returning server is sent each view once, and not for each old heartbeat | 0 | 9,128 | 151 | 29 |

A poll's answer also counted the server's room each time, which was 5% of all processor time in the cut. It now does so once a second. Returning holders, and late servers, ask eight endorsers first and not all. Neither was measured by itself, nor was putting repair and history off.

At the real size, two grids ran side by side on a quiet 32-core machine, with RAM disks and the profile on. The old code is `0378c6a8`, and the new `49c5404d`. No answer was wrong.

| Cores | Code | Saves that fail | Over 2 s, from 10 s after the return | The median falls under 1 s, after the return |
|---|---|---|---|---|
| 6 | Old | 5, 153 | 3,415, 3,369 | Not within 60 s; after 50 s |
| 6 | New | 1, 11 | 1,604, 2,230 | After 30 s; 40 s |
| 14 | New | 4, 11 | 0, 0 | At once; after 10 s |

Some reads in every run found only three holders, so this grid had a group that lost seven, whose calls gave up after 10 s. That most likely explains the failures on 14 cores, which all began in the dark. They were not counted apart.

## Waiting calls

On six cores the restarts were still starved, now by devices. A thousand waiting calls sent 3,100 polls and up to 3,400 looks a second, and the servers took so long to start that the groups' turns came.

- A read that found a failed save on six holders asked them all again about 13 times in 3 s. With fewer than seven answers it now asks four or five times.
- A call whose group cannot save asks one missing server a second, and repeats its round when enough are back, or after 8 s (`peers/vigil.py`). It waits for up to 50 s in all, where it was 10 or 30.
- On a late server, each turn came 8 s later. That [broke a promise](#the-wait-broke-the-promise-of-30-s), and is gone.

The first two together cut what six blocked calls send to the survivors in 16 s from 890 requests to 482. The second by itself was tried in one pair of runs side by side, with 20,000 shares and four busy cores: 100 saves were slow from 10 s after the return, against 226.
These three were not measured at the real size.

## Polls that cannot succeed

Waiting devices' polls were blamed again after the second run on 1,000 servers. The record bears that out only in part. On the profiled tenth, devices sent 3,250 polls a second in the calm, 4,750 in the dark, and 7,100 at most.
But they sent fewer requests in all: 13,100 in the calm, 9,800 in the dark, and at most 12,600 in the 20 s after the return.

The simulator agrees. Four devices with 25 files each make three calls a second, and 14 of 40 servers are dark for 15 s. A call sends the live servers 19 requests in the calm and 21 in the dark, however long it waits. Most of that is its first attempt.

That attempt's polls are wasted if the council has just been found too small. A device now remembers that for 16 s, and asks only the missing servers, once for all its calls (`peers/shortfall.py`). When enough have answered, each call makes its own whole poll, so none is weaker or older.

| | Before | Now |
|---|---|---|
| That scenario: polls; all requests to live servers in the dark | 2,006; 3,962 | 1,700; 3,655 |
| Its waiting calls end, after the servers' start: median / p90 | 1.5 / 3.2 s | 1.5 / 2.6 s |
| Five reads a second of one file for 15 s: polls to live servers | 872 | 342 |
| The last of those reads ends after | 2.2 s | 2.2 s |

Sharing a poll itself was not tried. It would have to begin after each of its calls, and a device's files are nearly all in different groups.

## The wait broke the promise of 30 s

A late server waited for up to a minute while others kept returning. In `test_trickling_back.py`, four holders stay away and nine other servers return 3 s apart. Saves resumed after 42 s with round trips of 0.4 s, and after 45 s with 0.8 s.

The rule had the wrong sign. Replacing takes 18 to 25 round trips, so a slow grid must wait less. The wait now ends after 28 s less 28 round trips, after 21 s at most, and after 16 s on a server that has been late.
Holders that answer by then keep their slots. The table gives the longest save in seconds, for one or two seeds. Each row adds to the one above.

| | Round trips of 0.4 s | 0.8 s | 1.2 s | 15 ms a request | 20 ms | 25 ms |
|---|---|---|---|---|---|---|
| No wait at all, for comparison | 7 | 20 | 25, 26 | 10 | 15, 19 | 38 |
| Leave time for 24 round trips | 25 | 22 | 33 | | | 41 |
| For 28, and work the wait out anew every 2 s | 24, 24 | 22, 21 | 33, 27 | 28, 28 | 28, 32 | |
| The worst pace counts; 16 s if late | 22, 22 | 22, 21 | 32, 28 | 22, 23 | 26, 29 | |

Round trips alone misjudge busy processors: they fall to 50 ms while the grid waits, and rise again once it replaces.
At 1.2 s a server that has measured its pace does not wait. Four seeds give 23 to 32 s, and 23 to 31 s with no wait at all. Answering a device's alarm as soon as the wait ends changed nothing there.

`python -m bench.simulated_cut` hardly changes. No slot moves and no save fails, before or after.

| `--cost-ms` | Servers' polls | Over 2 s, of 220 in the 10 s after the return |
|---|---|---|
| 3 | 9,908 before, 9,719 after | 24, 26 |
| 8 | 9,722, 9,821 | 162, 172 |

It was not measured at the real size. On six cores, holders that need over 6 s to restart can now be replaced.

## The shorter wait replaces holders that are returning

On 1,000 full, busy servers, a cut of 36% for 10 s failed 62,000 saves, against 22,800 before the wait was shortened (15083179). Servers sent about 2.7 times as many polls. Those two runs alone do not show the cause.
The check above had missed this, since most round trips in `bench.simulated_cut` are under 0.3 s. At 0.65 s the wait falls to 10 s, and at 1 s to nothing.

So a copy of that script was run with one round trip for all servers, 48 files and four saves a second. 11 of 30 servers are off for 10 s, and start 0.3 s apart (0.8 s in the third row).
Each cell gives one seed of today's code: first with that commit's source change reversed, then with it. Polls are counted for 40 s from the cut. The last two columns cover the 80 saves from 10 s after the return.

| Round trip; cost of a request | Stand-ins, for 320 slots | Servers' polls | Saves over 5 s | Median save, s |
|---|---|---|---|---|
| 0.5 s; 15 ms | 0, 3 | 10,539; 12,461 | 12, 16 | 0.6, 0.8 |
| 1 s; 3 ms | 0, 52 | 9,189; 27,350 | 0, 4 | 1.0, 1.0 |
| 1 s; 8 ms | 2, 65 | 11,709; 34,928 | 2, 5 | 1.0, 1.5 |
| 1 s; 15 ms | 0, 50 | 10,131; 27,913 | 9, 34 | 1.1, 3.9 |

At 1 s the commit causes needless replacement and 2.8 to 3.0 times the polls, and busy servers recover later. **No save failed in any of these runs.**
That the extra work starves restarts and so fails saves remains an inference: simulated servers share no processor, and the load was light.

The bug is open, and `test_trickling_back.py` pins it: ten slots move, and none without the commit. Reversing the commit would break the promise of 30 s again.
Nor was the old wait always enough. With other victims, one group replaced four holders within 2 s of their restart, with the commit or without.

## Wrong guesses

- **Only those who poll need a census.** Servers that no alarm had reached became leaders once most were back, knew of no outage, and replaced the rest. Heartbeats now start a census too.
- **Heartbeats show the returns.** A server may have no fellow among those that return in some 4 s. It sits on 21 councils, though, and sees every restart there.
- **The repeats of whole calls are the load.** Waiting for the missing servers changed nothing in the first test. Most requests were one read's questions within a single attempt.
- **Starting servers cause the flood of views.** It was the heartbeats that had queued up for them while they were dead.

## What is left

On a grid slow enough, replacement alone takes over 30 s. Six cores still miss the target of no failed save. In the dark, servers spend twice as much on the network as in the calm, and devices fill a core, most likely by dialling the dead.
Ten shares after a 15% loss still take 6.2 to 6.8 days.
