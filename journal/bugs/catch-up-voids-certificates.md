# `coop catch-up` voided certificates that were in use

**Found by** an independent tester of growing grids.

**How it showed.** After two lines of rosters were joined, no emptied server caught up, and files became unavailable.

**Cause.** A server that only one line had retired kept that line's early end, although it had signed later generations
in the other.

**Fix.** A key that only one line had ended now ends at the joined roster.

**Cost.** Such a key can sign until its groups have renewed once more. Grids that have already joined two lines are not
mended.

**Test.** `tests/protocol/test_merging.py`
