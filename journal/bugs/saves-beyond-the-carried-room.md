# Saves that did not fit beside the keys were confirmed, and went with the substitute folders

**Found by** an independent tester of the servers, and left over from [an earlier fix](kill-then-disks-back.md).

**How it showed.** Eight servers ran on empty folders, with 24 MB of room beside their keys. Members saved 44 MB. When the disks were put back together, 12 of 26 confirmed files could not be read.

**Cause.** A share that did not fit in a quarter of that room was not carried, and was acknowledged all the same.

**Fix.** `Carrier.admit` refuses such a version before it is stored, as a full disk does. Growth stops at a quarter of the room and edits at half. Uploads that are under way count, for a minute after their last part.
`status` and `doctor` count such a server as full, and name the way out.

**A wrong guess.** Refusing had been thought to block `revive` for good where the disks are gone. Removing `progress/substitute*` ends the refusals, and `revive` does not need it. The handbook now has that step first.

**Not enough.** Withholding only the acknowledgement would leave a stored version whose header reaches the real disks without its shares.

**Cost.** A group that has lost seven disks for good has a quarter of its key folders' room until its volunteers act. The refusal also hits [later replacements](replaced-disks-pass-for-substitutes.md), and at first followed [a failed revival](old-shares-take-the-carried-room.md).

**What is left.** [A copy that fails after the save was admitted](failed-copy-is-confirmed.md).

**Test.** `tests/simulation/test_carried_shares.py`: `test_any_amount_that_was_confirmed_meanwhile_outlasts_the_return_of_the_disks`. It replaces an expected failure that demanded that the save succeed.
