# Three liars locked a device out

**Found by:** a review of the question that a held-up write asks, then a script in the simulator.

**How it showed:** Three holders ignored writes and called themselves overloaded, and a fourth restarted during a save. From then on every read and save of that device failed as overloaded after 60 s, with seven honest holders up. It took two of four seeds, with those four 700 ms away.

**Cause:** A write takes one silent holder's word that all the silent are overloaded. Later operations then ask one of those first, leaving out the three latest. With four that was always the same liar, and its refusal renewed all four marks.

| Weighed | Why not |
|---|---|
| Letting a refusal renew only its own mark | The honest holder's mark would still stand for 30 s |
| Asking any of four at random | Seven tries in a row go to liars in 13% of waits |

**Fix:** A device asks among at least four, and none of the last three that refused it. While the fourth holder is still down, a read took up to 7 s.

**Test:** `tests/simulation/test_false_overload.py`.
