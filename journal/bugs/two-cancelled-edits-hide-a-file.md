# Open: two cancelled edits hid a file for 15 s while seven servers were well

**Found by** the simulator, in a fresh schedule (seed 83003288 when it was found).

**How it showed.** Three of ten servers lost power. One device cancelled a save that was on its way, and another cancelled an edit after its claim.
Two reads then ended as "a save is unfinished" after 12 s, although the three came back 2 s into them. The next read passed. No answer was wrong, and nothing was lost.

**Cause.** Five of the seven got the version after the rival's claim, and two in time. That is neither seven late nor four in time. The three that came back were unsure which it had been for them.
So only eight fences could decide it, and holders put those up once a notice is 10 s overdue, which is longer than a read waits.

**Why it stays.** This is the known limit of [an unfinished save that a paused rival could still drop](shown-edit-dropped-after-new-holder.md).
While the three are away, the seven cannot tell a version that stays from one that the rival will drop, and they are too few to fence it. Earlier fences would only shorten the wait after the three return; that was not tried.
The simulator's rule that every call succeeds while seven are well has no exception for this, and was left as it is.

**Test.** `tests/simulation/test_open_limits.py`: `test_a_write_that_five_got_after_a_rivals_claim_does_not_hide_its_file`, an expected failure with three away.
