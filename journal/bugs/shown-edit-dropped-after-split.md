# A read showed an edit that vanished when its four holders were replaced

**Found by** an independent tester of the protocol, on real processes, with no liar.

**How it showed.** Four holders were cut off from the other servers with an unfinished append. A read showed it, and their stand-ins then adopted from the six that had never heard of it.

**Cause.** `reading._stays` was content with four holders, or three if fewer than seven answered. That stops only a rival who must claim.

**Fix.** A read shows a version without a notice or seven acknowledgements only if four knew it in time, and seven know it and no twin before it. Any
four sources of a join then include one. A holder that sees a version on four witnesses keeps its header at once, so a slow fetch or a full disk does not block reads.

That left [a case with a holder that is new in its slot](shown-edit-dropped-after-new-holder.md).

**Cost.** Such a version is unavailable until repair has told seven, and for as long as the servers cannot reach each other.

**Tests.** `tests/simulation/test_staying.py`, `test_siblings.py`, and `tests/protocol/test_staying_model.py`.
