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

**Reads pay too.** An old read is worse than none, so a read now needs all ten holders or a poll with answers to spare, however many witnesses it has. That ends both old reads.
It spares three, but never needs more than all but six of the council. So seven of 13 still read, and four of ten. A save needs ten servers of a grid of 13 or more, so in a clean split the two share four.

That costs a large grid's read its tenth holder or 14 councillors, where eight holders did. With 11 to 13 of 21 up, a file is unavailable until its absent holders are replaced, which the reader asks for. With fewer it is unavailable unless all ten answer.
An independent tester showed a further cost on real processes: eight of 15, or nine of 16 or 17, are too few to fill ten slots, so they no longer read. That is kept, since three of them could be liars who have saved with the other seven.

**Left.** On 11 to 17 servers the poll spares under three. A save's poll does not make those who answer it record the new holders, so if devices reach servers that cannot reach each other, liars can still hide a replacement.
Two cures were built for that, and [both failed](../attempts-at-the-limits.md#k26-on-11-to-17-servers).

**Test.** `tests/simulation/test_two_grids.py`.
