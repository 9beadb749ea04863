# Open: a device whose round trips take over 3 s cannot read or edit

**Found by** a lead from a tester, that `create` failed at 3.4 s, and shown in the simulator.

**How it shows.** At 2.8 s, reads and edits work while ten of ten servers are up. At 3.4 s and at 5 s, reads and edits end as "unavailable". `create` passed there, in 13 to 28 s. No answer is wrong.
Release 0.4.0 fails in the same way. With servers down it begins sooner: at 2.8 s, appends failed with one of 13 down, and a read of 600 kB with six of ten down.

**Cause.** A read or a claim gives its holders `LATE_S`, and then asks anew. Answers to the earlier round are dropped.

**Two attempts,** both in the simulator over packets, and neither kept.

1. Reads, claims and uploads waited 1.5 times the seventh quickest holder's least round trip, if that was over 3 s. Small reads and appends then passed at 3.4 s, and at 5 s with all ten up.
   A read of 600 kB still failed at 3.4 s with one of 13 or six of ten down, and at 5 s always. At 2.8 s with one of 13 down it failed, where it had passed before.
   A first version hung, because a server that was never reached has no least round trip.
2. `LATE_S` was raised to 7.5 s and a poll's timeout to 10 s, to see whether waiting longer is enough. It is not: with six down nothing was read at 3.4 s, and at 5 s the larger read and some appends failed.

So other timers have a part in it too. Changing them all would touch every read and save, for a very rare line.

**Test.** `tests/simulation/test_open_limits.py`: `test_a_device_whose_round_trips_take_over_three_seconds_reads`, an expected failure.
