# Servers that were admitted and never started counted as down for saves

**Found by** a review of [the rule for saves above ten servers](one_liar_two_grids.md), which caused it.

**How it showed.** A grid of ten admitted two servers, and one was started. When three of the eleven then stopped, no file could be saved. With five admitted and one started, two were enough.

**Cause.** A council is handed over only if the new one has as many servers to spare as the old one, or three. That was measured against a majority, which is what a change of view needs.
A save needs more since that rule: nine of 12, or ten of 13.

**Fix.** The spare servers are measured against what a save needs (`quorum.save_size`). Until enough newcomers run, the old council stays, and those that do run take their slots under it.
A hand-over that shuts out a retired or revoked key cannot wait, and from then on every admitted server counts.

**Test.** `tests/simulation/test_absent_newcomers.py`: `test_any_three_can_be_down_while_admitted_ones_have_never_run`.

**The first fix was incomplete.** It took enough servers to fill ten slots as enough for a save. An independent tester of that fix admitted 11 and started four. When one holder stopped, the 21 took over with 13 up,
and saves, which then need all ten holders or 14 answers, failed for over four minutes. Spare servers are now counted against the poll alone
(`test_a_holder_that_stops_does_not_bring_in_a_council_whose_saves_need_all_ten`). That holder was never replaced because of [another bug](hand-over-that-nobody-could-poll.md).

## Still open: a revocation while newcomers have never run

**Found by** an independent tester of the operator's tools, and repeated on real processes after the fix above.

**How it shows.** Ten servers run, four more are admitted and never start, and one of the ten is retired with `--gone`. Nine of 13 are up, reads work, and every save fails.
`doctor` names the four. Starting one of them, or retiring one with `--gone`, ends it.

**Why it stays.** Three liars and the four newcomers are a majority of the 13, so nine answers do not show that six holders have not been replaced. Two ways out were weighed, and neither was built.
Keeping the old council leaves the revoked key its say, and a device would still poll the roster's council. A council without the servers that have never run needs a proof of that, which is a change of protocol.

**What changed.** The save's error spoke only of holders that might have been replaced, or of seven servers. It now says how many of how many are needed.

**Test.** `test_nine_go_on_saving_when_the_tenth_is_revoked_and_four_have_never_run`, an expected failure, and the one after it.
The error's text is in `tests/simulation/test_two_grids.py`: `test_seven_of_thirteen_go_on_reading_and_ten_save`.
