# A planned move went ahead although the copying had failed

**Found by** an independent tester of the operator's tools.

**How it showed.** A firewall stopped TCP to the old servers. Each fetch failed three times, the slots moved, and
`leave` returned on eight servers.

**Cause.** A planned move gives up on a file after three tries, and `leave` counted only slots.

**Fix.** `leave` waits for the shares, as in [leave_before_shares_move](leave_before_shares_move.md). The move
itself still goes ahead, since one unrecoverable file would otherwise block all moves. The shares stay within reach of
readers: see [retired-shares-out-of-sight](retired-shares-out-of-sight.md).

**Cost.** None of its own.

**Test.** `tests/repair/test_leaving.py`
