# A move undid the removal that it raced

Made and fixed between two releases.

**Found by** `members/test_move_races.py`, in one of its 200 schedules.

**Seen.** `mv a/d b/d` raced `rm -r a`. Both succeeded, and `a` then came back, "since it was saved to after its removal had been interrupted". Nothing was lost.

**Cause.** A session that posts a removal's notices takes the remover for dead, and brings the tree back if it has changed. Here the remover was still at work, and the change was that session's own move.

**Fix.** A session brings back no tree out of which it has just moved something. Its expiry still does, if it was saved to.

**Tried.** Demanding a file that was saved after the removal compares two clocks, which fingerprints avoid, and the tests of killed removals failed.

**Left.** A third session that posts a notice in that very moment can still bring the tree back.
