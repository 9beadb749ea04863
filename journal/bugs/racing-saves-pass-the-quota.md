# Two devices that save at once can pass their member's quota (K70, open)

**Found by** an independent tester of the core.

**How it shows.** Under a quota of 10 MB, two devices each grow a file to 8 MB at the same moment, and both succeed. Each was nearer to another five of the ten servers. Nothing is lost, and further growth is refused.

**Cause.** Each server admits the save that reaches it first, and refuses the other. Five denials cannot show that a version was never saved, so repair brings it to the other five.

**A failed attempt.** Repair fetched a version above the quota only once it was known to be saved. Both saves then ended as unknown, and both files were still read at 8 MB, so the quota was passed all the same.
Edits that four to six servers refuse also lost their certain outcome, which three tests showed.

**Why it stays.** The servers would have to agree on an order among different files' saves, and the protocol orders only those of one file. The excess is within what a cheat can store anyway.

**Test.** An expected failure in `tests/operations/test_quotas.py`: `test_two_devices_that_are_near_different_halves_do_not_pass_the_quota_together`.
