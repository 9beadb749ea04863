# A twin that had lost kept `leave` from returning

**Found** by an independent tester of the core, on real processes with no fault. Two copies of a device appended at once, and one was cancelled. Leavers then waited until the file was saved again.

**Cause.** Repair does not spread the loser, and the winner covers it only if that is the higher twin. Holders that knew of the loser did not count as denying it.

**Fix.** Nobody waits for a twin of the saved version, nor for one that four have judged lost and seven have never acknowledged. Such a copy, or any that seven deny, no longer breaks a chain of shares on another server either. Nothing more is freed.

**Left.** A loser that may have been confirmed is needed for its conflict copy. `leave` waits, and now says that saving the file again ends that.
Its successor refuses a twin that has lost, and no server can make the copy. To leave without it would take one of as few as four shares. `test_it_is_handed_over_too` is the expected failure.

**Tests:** `tests/repair/test_leaving_twins.py`.
