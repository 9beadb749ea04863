# The order in which a split healed chose between twins

**Found by** the test of every mixture of twins, once [a change of timing](fence-late-after-long-split.md) had given it another schedule.

**How it showed.** Each of two unconfirmed twins was on three holders, so the higher should win. The lower did. All ten agreed, and nothing that was confirmed or shown was lost.

**Cause.** A holder that has neither twin looks twice more before it takes one, if some holder has not answered. It left out those whose heartbeats were missing.
Just after a split that was a holder of the higher twin, which answered a tenth of a second later.

**Fix.** It looks again for any holder that has not answered.

**Wrong guess.** That the holder had heard of only one twin. It had heard of both, but of only two shares of the higher.

**Cost.** While a holder is down, twins spread to holders that have neither a few seconds later. A holder that stays away for longer has no say, as before.

**Test.** `tests/simulation/test_siblings.py`: `test_every_mixture_shows_only_what_stays_and_converges`, unchanged.
