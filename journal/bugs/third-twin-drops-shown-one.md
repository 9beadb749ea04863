# A third twin made a save drop the one that a read had shown

**Found by** a random search of the product's rules with three copies of a device, after an independent check had called `twins.is_winner_at` too loose.

**How it showed.** With no liar, a read of ten holders showed one twin, and a writer that heard seven built on another. About one schedule in 300 did so.

**Cause.** A holder that had recorded the winner counted among its seven backers. If it had got that twin second, it also counted among the four denials
that let a higher twin win. And a twin that arrived after two others had been judged passed for a winner, since it was not among the losers.

**Fix.** A holder does not deny a twin that it has recorded as the winner. A twin has won at a holder only if all its twins there have lost.

**Cost.** None. It was not run on real processes.

**Tests.** `tests/protocol/test_three_twins.py`, with `model/triplets.py`.
