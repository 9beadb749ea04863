# The search for a planted bug ran out of time on a busy machine

**Found by** a developer, in a run of the whole suite at a load of over 100.

**How it showed.** `simulation/test_planted.py::test_chance_alone_catches_an_acknowledgement_of_an_overtaken_write` passed its 300 s.

**Cause.** The test searches 720 schedules for one that catches the bug, and tries first those that have done so before. Changes to what the product sends had spoiled all seven of those. So it ran some 80 more, of 1 to 10 s each, before seed 87 caught it.

**Wrong guess.** That the newest fixes had spoiled them. They were spoiled before, and the test had been passing slowly.

**Fix.** All 720 were run, and the five that catch the bug are now tried first. The schedules, the check and the time limit are the same.
