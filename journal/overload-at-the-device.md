# Refusing overload at the device (K63, K65)

**Problem.** Ten servers on one core were offered three times what they can do, by 60 devices that share files (`bench/overload.py`). With 0.5.0 the queues took 35 s to drain, and 108 s at ten times.
Nearly every error said that holders were away.

**The limit.** To receive and refuse a request costs a server about a fifth of an average operation. So servers that refuse nine operations in ten have no time for the tenth. Only the device can refuse for nothing.

**Causes,** from a simulation in which each request costs processor time:

1. Servers refused requests that had gone to all ten as soon as they waited 100 ms. Refusals took up to half of their time, and claims that only some had granted were wasted.
2. The device's window went by late replies. A claim is never late, and an operation that sleeps after a refusal has asked nothing. So the window opened wide just when it should have been shut.
3. The wait for the window had no end.

| Step, on top of the one before | Served, of capacity: at 3 times; at 10 | Drained after, s |
|---|---|---|
| Before | 0.31; did not finish | 32 |
| The window shrinks on the servers' word, and what waits 4 s is refused | 0.63; 0.28 | 12; 36 |
| Reads carry that word too, and servers refuse the cheap question long before the request to all ten | 0.97; 0.35 | 8; 18 |
| The word lasts until a reply corrects it, not 5 s, and a window that stands still is not widened meanwhile | 1.01; 0.76 | 6; 7 |
| Only a queue that keeps growing is refused; the wider arc is 16 times, not 32 | **0.96; 0.80** | **8; 7** |

Each is one seed. The last step is for `cp -r` and the like, which keep a fixed number of operations under way. They slow down by themselves, and would have failed for nothing.

On real processes, once each on a loaded machine, the queues then drained in 6.7 and 5.2 s, and every error said "overloaded". Just before these changes they took 40 and 145 s.
That machine's measure of capacity varied from 86 to 155 a second, so its shares of capacity mean little: it served 138 and 212 a second, where it had served 132 and 49, and 0.5.0 146 and 110.

**Wrong guess.** A disk's refusal of a read first shrank the window too. Its two places then slept while other files could have been served, and an existing test fell below 80%. Such a refusal now says that it is the disk's.

**A deadlock,** found by an independent trial: two operations that each waited for a third filled the window, so eight `mv -f` at once all failed although no server refused anything.
The window now widens while nothing inside has asked a server or been refused. The simulation then gave 1.04 and 0.77. One test took 10.7 s to drain, so the wait is now 2.5 s, not 4.

Callers that fan out, as `unshare` does, also looked like a growing queue. So the device now refuses only if a server has lately done so.

**Cost.** While holders say that they are overloaded, such callers are 5 to 20 times slower: 40 simulated `mv -f` at once took 73 s, and 4.5 with 0.5.0.

**Not reached.** With 400 devices that each do little, three times the capacity serves 0.50, from 0.28, and drains in 19 s. Each must be refused once by all ten before it knows.
At ten times, about one error in a thousand is an unknown outcome. A server does not yet drop a request whose caller has given up, beyond refusing what has waited.

## Later: asking first made a mild peak worse

[With few devices the cure failed](bugs/slow-recovery-from-overload.md), and mending that removed most of its cost. Next, 20 simulated servers, 28 to 250 ms away, took a peak of 10 s at about their capacity from 40 devices.
Once they said "overloaded", every operation first asked one holder, which might be far or refuse, although all ten would have taken it. Saves' p99 in seconds, on two seeds:

| Option | p99 | Polls |
|---|---|---|
| Before | 1.86, 1.38 | 6,687, 6,035 |
| Ask first only after a refusal, or where replies are 0.6 s late. Chosen | **0.72, 0.59** | 6,593, 5,552 |
| While all ten answer and say "overloaded", wait up to 0.5 s for them before any poll | 1.62, 1.06 | 4,719, 3,092 |
| Both | 0.71, 0.47 | 5,004, 3,070 |

The wait for all ten adds a timer and gains little beside the other, so it was not built.
With the chosen one, a test's 20 devices took 11 s to drain. So a call waits only 2.5 s, not 5, also where replies are that late with the least window. The floods of 1, 8, 20 and 40 devices then drain in 5.5, 6.0, 4.9 and 8.4 s. That of 200 took 14 s before this last step.

In one run of `bench.field two-cores` on a loaded machine, before this change, both cores were full even at the ordinary rate, and 448 operations were refused. Polls were a quarter of members' requests, and there was a probe for every three.
Servers' own requests were a twentieth, so neither suspicion nor repair fed it.
