# A restarted server said for minutes that it was catching up

**Found by** `python -m tests.audit run --servers 14 --faults lies --seconds 120 --seed 90611` on a crowded machine: "never happened: every running server ready", and 30 findings of `not-restored`. No answer was wrong.

**The shares were an aftermath.** The timeout ends the faults early, before the step that makes the three liars honest. Liars that drop or deny writes then leave 7 to 9 shares. That run's record is lost, so this is inferred.

**The cause.** On two cores the same seed timed out again. Servers that logged their tasks' stacks were witnesses within seconds, and then worked on their backlog of earlier versions. Most of those tasks waited for the disk's arm:

- The shelf, unlike the packs, did not look in the page cache first. A file's history takes hundreds of small reads, one after another.
- After each read, repair rests three times as long as it held the arm. That time included the waits for a processor, on the way to the disk's thread and back.

**The cure** is to do neither. In the simulator, with 50 ms for each hand-over, saves going on, and 160 versions missed:

| | Cached, s | Not cached, s |
|---|---|---|
| Before | 380 | 380 |
| The shelf uses the page cache | 16 | 481 |
| And the rest leaves out the hand-overs | 6 | 65 |

On real processes and two cores, one run each, all servers were ready 167 s and over 240 s after the first two restarts of the liars. With the cure it was 106 and 68 s, and the audit passed.

**Wrong guesses:** that liars kept a join from finishing, or slots from settling. Every join ended within seconds.
