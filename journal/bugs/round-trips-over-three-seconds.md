# The lag of a line: round trips of over 3 s, and thin downlinks

**How it showed.** At 3.4 s and at 5 s, reads and edits ended as "unavailable". So did several large reads at once on a downlink of 1 Mbit/s or less. No answer was wrong.
A read or a claim gave its holders `LATE_S` and then asked anew, which dropped the earlier answers and added to the queue.

**Two earlier attempts failed.** Waiting 1.5 times the seventh holder's least round trip passed small reads only. Raising `LATE_S` to 7.5 s read nothing with six down.
Polls, dials, probes, streams and patience all had timers of their own.

**Fix.** The line's delay is measured once (`net/lag.py`), and every wait adds it. In the simulator, reads, appends and large saves then pass at 2, 2.8, 3.4 and 5 s, with none, one or three holders down, and reads with six.

Thin lines took three more changes. These are single runs of `python -m bench.field lines thin --easy --servers 10` on a busy machine, with the bytes that came down over the files' bytes.

| Mbit/s, files | With a window for each stream | And with the lag of a choked line, and no spare |
|---|---|---|
| 5, 100 of 60 kB | 20.6 s, 1.88 | 17.0 s, 1.60 |
| 1, 10 of 200 kB | 31.4 s, 1.79; and 44.8 s, 2.73 | 26.4 s, 1.46 |
| 0.25, 10 of 60 kB | Failed twice | 44.3 s, 1.89 |
| 0.25, 4 of 300 kB | Failed twice | 118 s, 3.03 |

- A stream's pieces and window followed the sender's line. Behind a thin far end or a capped relay, one piece took over 2 s, and the stream was replaced as dead. A save of 4 MB through relays of 400 kbit/s failed, and now takes 65 to 92 s in the simulator.
- Replies that lost their room in the window were never judged, so it stayed at 130 kB on a line of 31 kB/s, and 277 were evicted in one copy. With the lag, 34 were.
- At 5 Mbit/s four reads in five still asked for a spare share, because the window looks clear just when a read gets its turn. That was 380 replies with data for 100 files, and is now 309.
- A copy also asked each file's holders twice, at 8 kB a time. It now reads a small file at the version that it found first.

**A jump during a save** still ended that save as unknown. We blamed the device's change of port, but that costs only half a second. The silence made it dial streams, the dials ran out after 3 s,
and that ended the sessions just before their answers came. A dial had got the longest wait only after 10 s without any answer, and now gets it after 0.3 s.
Of 30 simulated saves, with jumps to 3.4, 4 and 5 s at five moments, six failed before and none does now. The cost: a machine that hears no other server takes 6.5 s to give a dead one up.

**Left.** At 0.25 Mbit/s large files still come down about three times.

**Tests.** `tests/simulation/test_distant_lines.py`, `test_thin_downlinks.py`.
