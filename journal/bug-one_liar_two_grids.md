# One liar and a split made a second grid

**Found by** an independent tester of the protocol, on twenty real servers.

**How it showed.** Six holders were cut off and replaced. A seventh told the stand-ins the truth, and a device on the other side the old view. That device read
old text, and its save later displaced a confirmed one.

**Cause.** Seven witnesses needed no poll, because one must have been among a join's four sources. That one can be the liar.

**Fix.** A read, a claim and a notice need an eighth witness, or a poll with one answer to spare, since the liar sits on the council too. Up to twelve servers, seven
witnesses are such a poll. The claim is checked as well as the notice, or the refused save would still outrank the other side's.

Each further liar adds a witness to the old view, so three take all ten holders or a poll with three to spare. Then every request to a group with one holder away would poll 21
servers, and 14 of them would have to be up. That was tried for saves, and ended the loss with two liars. It was not kept. Every claim waited for the slowest of ten holders, and a grid of
13 or 14 could not save with nine honest servers up. In a storm most groups lack a holder, so most saves would also send twice the requests. `tests/simulation/test_two_grids.py` has expected failures with two liars.

**Cost.** From 13 servers on, each round waits for its eighth answer. With three holders silent, it polls, and a file is unavailable if most of the council is away too.

**A bug in the first fix.** Reads needed the spare answer too. A second tester stopped six of 13 servers: the seven others took every slot, and from then on nothing could be read,
although six witnesses would have done. Reads now take a plain poll. Saves there still need eight servers, because seven are exactly what a liar and six replaced holders look like.

**Test.** `tests/simulation/test_two_grids.py`.
