# One liar and a split made a second grid

**Found by** an independent tester of the protocol, on twenty real servers.

**How it showed.** Six holders were cut off and replaced. A seventh told the stand-ins the truth, and a device on the other side the old view. That device read
old text, and its save later displaced a confirmed one.

**Cause.** Seven witnesses needed no poll, because one must have been among a join's four sources. That one can be the liar.

**Fix.** A read, a claim and a notice need an eighth witness, or a poll with one answer to spare, since the liar sits on the council too. Up to twelve servers, seven
witnesses are such a poll. The claim is checked as well as the notice, or the refused save would still outrank the other side's.

Each further liar adds a witness to the old view: with two, the simulator lost a confirmed save. So a claim and a notice now need all ten holders, or a poll with three answers to spare.
A holder that has stored the version counts for its notice, and the last holders race the poll. Smaller quorums on both sides would not do: a poll carries no save, so it has to meet the bid's own publication.
Reads keep the eighth witness, and two liars can still give an old one.

A save now needs eight of 11 servers up, nine of 12, and ten of a larger grid, where it needed seven or eight. Any three can be down. While a group lacks a holder, each of its saves polls the council.
Two tests had saves with fewer, seven of 11 in `test_lost_notices.py` and eight of 13 in `test_two_grids.py`, and were changed.

**Cost for reads.** From 13 servers on, each waits for its eighth answer. With three holders silent, it polls, and a file is unavailable if most of the council is away too.

**A bug in the first fix.** Reads needed the spare answer too. A second tester stopped six of 13 servers: the seven others took every slot, and from then on nothing could be read,
although six witnesses would have done. Reads now take a plain poll.
So one liar can still give an old read if the split halves the council, since it answers both halves. Asking seven witnesses for the spare answer would not end that while six need none.
`test_one_liar_gets_no_old_read_although_the_split_halves_the_council` is an expected failure.

**Test.** `tests/simulation/test_two_grids.py`.
