# A read of six holders showed an edit that only three had

**Found by** an independent tester of the protocol, on real processes, with no liar.

**How it showed.** Four holders were paused, and a read showed an unfinished append. With all ten back, seven denied it.

**Cause.** `reading._stays` was content with four holders, or three if fewer than seven answered. That stops only a rival who must claim.

**Fix.** That of [the same bug after a split](shown-edit-dropped-after-split.md): seven must know the version, and no twin before it.

**A bug in the first fix.** It demanded seven on every grid. A second tester killed four of ten servers while directories were being saved, and whole trees could not be read
until one returned. A grid of up to twelve cannot replace the survivors without them, so there four to six that all know the version will do when no more answer. That leaves a twin on the
holders that are away, which no rule can see: `tests/simulation/test_open_limits.py` has it as an expected failure.

**Cost.** On a larger grid with four holders down, a version that has no notice is unavailable until they are replaced, unless the holders had [settled it](unavailable-with-nine-up.md) before.
A save that has returned has its notice, except from a 0.4.0 device.

**Tests.** `tests/simulation/test_staying.py`, `test_siblings.py`, and `tests/protocol/test_staying_model.py`.
