# Taking no slowness for failure

## The problem

After a storm, overload kept itself going. Heartbeats, probes and polls timed out in the servers' queues, so healthy holders
were replaced and polls were sent again, and that work lengthened the queues. On two cores, witnesses fell from 320 to 65, and
kept falling after members had stopped. In a simulated grid of 13 whose servers answer 20 requests a second, the queues grew to
25 s, 27 pairs of running servers took each other for absent, and no save succeeded for over five minutes.

## The rules

A server is *late* while requests wait [in its own queue](late-servers.md), or the median of its fellows answers 0.25 s later
than it can (`protocol/membership/silence.py`). The second half matters, since a server that has just restarted has an empty
queue, and polls hardest.

| Step, on that grid of 13 | Longest queue in the minute | Saves |
|---|---|---|
| Before | 28 s | None |
| Every wait grows by twice the median delay, and a server that is answering earlier requests is not silent | 18 s. Almost nobody is taken for absent | None |
| Repair, history's comparisons and questions about unconfirmed versions start one piece of work in 4 s | 11 s | None |
| Duties poll one at a time, and slots change hands only if no save can succeed otherwise | 4 s | All within 30 s |

The last two end after a minute, since some servers are always late. Repair is not held back where no member has asked for
30 s, because its own traffic can then make answers late.

## Wrong guesses

- **"A late server starts only work that adds a vote."** Filling a vacant slot adds one, but takes some 150 requests, and the
  planner also moved live stand-ins to free them. Witnesses fell from 56 to 42 while saves could have gone through with 56.
- **The budget already holds repair back.** It gives unlimited credit once no member has asked for half a second, and members
  whose saves are stuck ask seldom. Two of the largest senders took no turn from it at all.
- **Polls first is enough.** A joining server's comparisons then waited behind repair, and a restart took 20 s in place of 5 to 10.
- **Returns are as urgent as vacancies.** On real processes every witness took a slow return for a neglected vacancy, and polled
  each second. Their plans differed, so four slots were without a vote at once. The simulator was too quick to show it.

## Devices

With four of 13 servers away for 10 s at the peak, 36 of 364 saves failed, and 88 once servers refused work sooner. The outage
used up a save's patience, and the overload that followed had calls refused after 2.5 s.

| Change | Saves that fail |
|---|---|
| Joins are served first | 69 |
| Calls wait as long as the saves ahead of them may, for a while after holders were lost | 7, and 3 after other changes to repair |
| The allowance begins anew when seven holders are back, and covers saves that begin just after the outage | 0 |

That still failed in 3 of 24 seeds, always by one file. The allowance began anew only when a claim was granted, and the
saves that had waited longest paused longest, so one got just three claims in 22 s, all refused for overload. A save that meets
overload after an outage now has both allowances at once, and none of the 24 seeds fails. The longest wait is 50 s, as before.
The price is that a program is told of overload that late while two of a file's holders are missing.

## Each change by itself

`python -m bench.simulated_cut --cost-ms 6`, with one change left out each time. These servers are far slower than real ones,
and each row is one run. No save fails in any.

| Without | Saves over 2 s: of 210 in the cut | Of 220 in the next 10 s | Of 433 after that | Slots are back after |
|---|---|---|---|---|
| Nothing | 171 | 111 | 42 | 16 s |
| [Roll calls](roll-calls.md) | 172 | 219 | 178 | 30 s or more |
| This page's rules for servers | 183 | 171 | 210 | 26 s |
| [The quick return](unpaid-debts.md) | 171 | 89 | 0 | Minutes |

So the return costs something while it lasts. With only 96 files, stand-ins here have soon adopted all that are used, which
hides what it saves. Before any of these changes, and with groups that took no time to adopt, five saves failed and all 653 after
the cut took over 2 s.

Limiting a device's open polls to two gained nothing in an earlier trial.

Since then the simulator has stopped showing slow saves after the return: with `--cost-ms 8`, in three seeds, none fails, and none that begins 10 s after it takes over 1.7 s.

## What is left

A slot that goes to a stand-in and back takes about 350 polls, and 34 signature checks on each of 21 councillors. A short council
doubles the first half, because each of eight signers publishes the bid again. Servers with twice the processor time that their calm
load needs therefore stay overloaded for about a minute after a third of them were cut off. On three busy cores with 20,000 shares
on each server, 112 of 2,100 saves failed, where 1,117 did before late servers had their queue, joins went first and devices waited.
