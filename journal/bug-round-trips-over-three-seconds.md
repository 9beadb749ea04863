# Open: a device whose round trips take over 3 s cannot read or edit

**Found by** a lead from a tester, that `create` failed at 3.4 s, and shown in the simulator.

**How it shows.** At 2.8 s everything works. At 3.4 s and at 5 s, reads and edits end as "unavailable". `create` passed there, in 13 to 28 s. No answer is wrong.

**Cause.** A read or a claim gives its holders `LATE_S`, and then asks anew. Answers to the earlier round are dropped.

**Not tried.** The wait could grow with each round that hears nobody. But the same 3 s decide when a holder counts as silent, in fetches, polls and links too, and how long liars can be outwaited. That is too wide a change for so rare a line.

**Test.** `tests/simulation/test_open_limits.py`: `test_a_device_whose_round_trips_take_over_three_seconds_reads`, an expected failure.
