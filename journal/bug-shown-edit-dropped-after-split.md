# A read showed an edit that vanished when its four holders were replaced

**Found by** an independent tester of the protocol, on real processes, with no liar.

**How it showed.** Four holders were cut off from the other servers with an unfinished append. A read showed it, and their stand-ins then adopted from the six that had never heard of it.

**Cause.** `reading._stays` was content with four holders, or three if fewer than seven answered. That stops only a rival who must claim.

**Fix.** A read shows a version without a notice or seven acknowledgements only if four knew it in time, and seven know it and no twin before it. Any
four sources of a join then include one. A holder that sees a version on four witnesses keeps its header at once, so a slow fetch or a full disk does not block reads.

One case is left, and has an expected failure in `tests/protocol/test_staying_model.py`. Three holders knew the version in time, a rival has claimed,
six got it late, and the tenth is new in its slot. If its predecessor was in time, a read may have shown the version. If not, the rival may drop it. Nobody
can tell, so the choice is between that risk and a file that cannot be read until the next save. A rule by which all ten void the
claim might settle it, and was not tried.

**Cost.** Such a version is unavailable until repair has told seven, and for as long as the servers cannot reach each other.

**Tests.** `tests/simulation/test_staying.py`, `test_siblings.py`, and `tests/protocol/test_staying_model.py`.
