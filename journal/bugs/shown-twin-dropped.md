# A read showed an edit that then lost to a twin

**Found by** an independent tester of the protocol, on real processes, with no liar.

**How it showed.** An unfinished append was on four holders, and a read showed it. A copy of its device then reached the other six, and won.

**Cause.** `reading._stays` was content with four holders, or three if fewer than seven answered. That stops only a rival who must claim.

**Fix.** That of [the same bug after a split](shown-edit-dropped-after-split.md): seven must know the version, and no twin before it.

**Cost.** With four holders down, a version that has no notice is unavailable, unless the holders had [settled it](unavailable-with-nine-up.md) before.
A save that has returned has its notice, except from a 0.4.0 device.

**Tests.** `tests/simulation/test_staying.py`, `test_siblings.py`, and `tests/protocol/test_staying_model.py`.
