# A late server does first what somebody waits for

## The problem

On [1,000 servers](where-the-time-goes.md), a few starved machines took a save's p99 from 1.3 to 65 s while a quarter of the cores were idle. The cause was only inferred there.
`python -m bench.weak_servers` reproduces it in the simulator. Six of 20 servers get twice the load that they can carry, and the others are unloaded. 80% of the operations on files with four weak holders failed, and the p99 of *all other* files was 15 s.

| Cause | Why it has no bound |
|---|---|
| Every request goes to all ten holders. A weak server spends nearly all its time on files whose other holders have long since answered | Its queue grows with work that nobody waits for |
| A server's refusals bite only where four holders refuse | So they fall on just the files that need it, and relieve it of almost nothing. Its arc closes, and those files starve |
| A device has one window for all its files | One such file narrows it to two, and the healthy files queue behind |
| A server carried out up to 1,024 requests before it looked at anything else | A finished sync waited for the whole batch, and a notice for several. That, and not the disk, is probably the 4 s that notices "waited for syncs" |

## How a server can tell that it is not needed

| Option | Result |
|---|---|
| The device marks requests as needed when four holders are late | Argued. It changes four messages, a new device knows nothing of the holders, and older devices would all count as unneeded |
| The device urges the holders when a round is held up | Argued. One more request for each, just when all are overloaded |
| Newest first, and drop what is old | Argued. A needed write is then dropped as often as any other, and each drop costs a repair, which is dearer than the write |
| **A write's notice has arrived while the write still waits** | Chosen. The notice exists only once seven others have stored the version. It needs no new message |

Where all ten are equally late, the notice also reaches the slowest three before their turn. To put those writes off would leave every save on seven disks, and the debt would never be paid.
So the notice must have come in under half of the wait. `test_holders_that_are_equally_late_put_no_write_off` checks that.

A write that is put off is kept, and not dropped, since after a pause of a few seconds every waiting write has its notice. Later writes to the file wait 0.3 s for their own notices.
Otherwise each would be built on a missing version, and start a repair that no budget holds back.

## Each step

Simulated, one seed. A write costs a weak server 20 ms, and any request 3 ms more. Times are saves' p99.

| Weak servers at twice their capacity, for 15 s | Files with four weak holders: failed; p99 | Other files |
|---|---|---|
| Before | 80%; 17 s | 15 s |
| The queue, with writes put off | 11%; 7.8 s | 2.6 s |
| And operations on healthy files pass the window | 11%; 8.8 s | 0.34 s |
| And a device holds back only when four refuse, and never asks one of the three latest first | 1%; 3.0 s | 0.34 s |
| And servers refuse from a wait of 0.6 s, not 0.1 (for 10 s) | none; 1.1 s | 0.34 s |

At twice the capacity, merely receiving the requests and answering the reads takes 93% of a weak server's time in this model, so little is left for the files that need it.
At one and a half times, nothing fails, and the p99 is 0.39 s on those files and 0.34 s on the others.

## Where all are short of time

`--weak 20 --times 0.9 --away 1 --seconds 12` loads the average server almost fully, and some beyond that. Each cell has three seeds.

| | Polls for an operation | Saves' median, ms | Saves' p99, s | Reads' median, ms | Failed, of about 1,280 |
|---|---|---|---|---|---|
| Before | 5.6, 5.3, 5.4 | 387, 526, 451 | 0.9, 2.8, 3.1 | 202, 300, 248 | 0, 4, 8 |
| The queue and the window | 5.4, 5.3, 5.6 | 408, 452, 433 | 2.0, 3.3, 3.2 | 302, 360, 342 | 0, 1, 3 |
| And no poll in place of overloaded holders, and the rule of four refusals | 3.8, 3.8, 3.5 | 376, 468, 445 | 1.5, 2.7, 2.3 | 280, 414, 389 | 0, 2, 3 |

An order creates no capacity. What notices gain, reads lose: their median is about 110 ms longer there.
Polls are not refused, since that would waste a whole save for a request that costs little more to answer. They are answered first, so that none times out and is sent to the whole council again.

In `test_no_save_fails_in_a_surge_of_twice_the_capacity`, saves are still refused. Twice the load fits only if each version carries two edits, so every save would have to wait about 7 s for its file's turn.
A queue of 7 s cannot also be gone 5 s after the surge, and the quick recovery was preferred.

## On real processes

These are short runs on a quiet 32-core machine, in turn with 0.7.0, with several rows side by side. They had all but the last step above, and the release's other changes.

| | 0.7.0 | Then |
|---|---|---|
| One core, three times the capacity: served; queues gone after | 111, 86%; 13.6, 12.2 s | 105, 94%; 5.6, 5.0 s |
| Ten times | 117, 122%; 8.6, 7.5 s | 128, 121%; 4.1, 3.9 s |
| That capacity, in operations a second | 102, 104 | **86, 98** |
| 400 writes a second with a core each: p99 | 385, 330 ms | 286, 318 ms |
| With half a core. None failed | 1.0, 1.3 s | 0.9, 1.4 s |
| 20 servers on two cores: failed; p99 | 0, 0; 5.7, 9.0 s | **33, 1**; 8.3, 9.9 s |
| Six of 20 on one core, 500 operations a second: served | 71% | 65% |

The last row shows no gain. Its other 14 servers and its devices shared six cores, and were probably short of time too, so only the simulator shows the gain for a few weak servers.

The failures on two cores were new. Most of a request's wait used to come after it had been admitted, while its sync waited for the loop, and so the arc never saw it. Now the whole wait came first, and the arc closed on a queue that was only 0.1 s long.
So it now narrows from 0.6 s. In the simulated run above with the second seed, that took saves' p99 from 2.7 to 1.7 s and failures from two to none, and their median from 468 to 650 ms.

### With the last step

Four rounds on the quiet machine, with three builds side by side that changed cores each round. `bench.field two-cores --largest 2000000 --seconds 21` had five cores, and seeds 1, 1, 2 and 2. `bench.overload --times 3 --files 10 --seconds 26` had three.
The third build was a trial. In rounds 1 and 3 [a slice lasted 10 ms of processor time](patches/slices-by-processor-time.patch), and not of wall time. In rounds 2 and 4 every request passed the queue.

| | 0.7.0 | Now | Longer slices, rounds 1 and 3 | No queue, rounds 2 and 4 |
|---|---|---|---|---|
| Two cores: failed | 0, 0, 0, 0 | 0, 0, 0, 0 | 0, 0 | 0, 0 |
| Saves' p99, s | 6.1, 5.2, 7.2, 8.8 | 7.7, 3.5, 6.2, 7.6 | 7.3, 6.5 | 4.4, 8.1 |
| Saves' median, ms | 1,380, 1,164, 765, 1,192 | 1,338, 788, 931, 858 | 1,383, 980 | 913, 998 |
| Reads' median, ms | 447, 331, 228, 422 | **769, 423, 404**, 410 | 797, 414 | 319, 445 |
| One core: capacity, a second | 92, 128, 111, 118 | 90, 133, 127, 127 | 91, 121 | 121, 140 |
| Three times that: served | 99, 70, 75, 92% | 92, 70, 69, 81% | 94, 76% | 80, 77% |
| Queues gone after, s | 10.7, 6.7, 6.7, 8.5 | 8.1, 8.4, 5.2, 7.2 | 10.3, 10.2 | 9.2, 7.7 |

The refusals on two cores are gone, and no capacity is lost. The earlier loss was measured over 4 s, and one build varies by more than that from round to round. So our guess that short slices make small syncs was not borne out: longer ones gained nothing, and drained later.
Reads on two cores are slower in three rounds of four. The simulator predicted that from notices going first, but the two runs without the queue do not settle it.

The targets for what is served and for the drain are missed in these runs. They differ from the earlier ones in the threshold, in their length and in the devices' cores, so the cause is not known. Ten times the capacity was not run again.

## Processor time

A save still costs what it did in 0.7.0: 2,707 against 2,678 µs on a server, and 5,749 against 5,697 on a device, at 40 a second. One core took 2,101 and 1,807 durable writes a second, against 1,870 and 1,778. The aims were 0.7 times, and 3,000.
Checking a carried claim only when another member turns up spares one signature of three, and its gain is within that noise.

A native transport was not built. In a profile of saturated saves, `net/` is 19% of a server and 41% of a device. On the device a third of that is the system call that sends, and sealing is native already.
What C could replace is about a fifth of the device, spread over `link.py`, `call.py` and `uplink.py`, whose states the slow paths share. It would be neither small nor written once. On the server no function has over 5%.

## What failed

- **Every write before every read and claim.** Writes then never waited long enough to be put off, and reads waited in their place: 35% of the operations on the needy files failed, against 11%. Only a write whose claim has had its turn now goes first.
- **Notices first, and nothing else changed.** Devices judge a server's queue by its round trips, and quick notices hid it. Claims are not timed at all, since they may wait for a turn. With eight flooding devices the queue grew to 5 s and outcomes became unknown.
  A link now remembers the wait of the last reply that said "overloaded", claims included, and ignores notices' and polls' round trips meanwhile.
- **One turn for each fellow server.** Nine servers that asked about overdue notices then had nine turns to the member's one, which made more notices overdue. They now share an eighth.
- **No limit to a claim's wait.** With 20 devices, claims timed out at 3 s and were sent again, and the queue reached 12 s with almost nothing saved. A read or claim is now refused after 2 s, however few devices there are.
- **Working three times as long as reading.** That was meant to keep a flood from taking all the time. But a weak server must read promptly to see the notices, and 43% of the needy operations failed at one and a half times its capacity. A slice now lasts 0.3 times the gap before it.
- **A prompt "busy".** It made the weak holder look near, so devices counted on it and polled the council a round trip too late. The median save on healthy files went from 207 to 277 ms. That answer now counts as 150 ms late.
- **Slices that grow with the queue,** for larger syncs. At half of the oldest request's wait, the needy files' p99 rose from 1.1 to 2.9 s, since notices are read later. A busy machine could not show whether it saves processor time.
