# A former holder kept erased history for up to an hour

**Found** by a review of the known bugs (K42).

**Cause.** Saves go only to holders, and a former holder that waits asks ever more rarely.

**Fix.** Each holder tells the group's former holders of an erasure, by a trailing field of `MendKept`. They ask for the saved header, so a liar erases nothing. One that has nothing left says so, and is not told again until the group changes.

**Cost.** While a group is being handed over, each deletion costs ten small requests for each former holder.

**Left.** One that is out of reach just then, or runs 0.6.0, learns of it at its next sweep.

**Tests:** `test_a_former_holder_erases_history_at_once` and the next in `tests/versions/test_handing_over.py`.
