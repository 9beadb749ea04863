# A device's wrong clock moved midnight

**Found** by an independent tester who recorded calls across a midnight. A device that was an hour fast saved in the last hour of the day. Midnight then gave an older version, and the true one was not held.

**Cause.** A new file's first save, or one under a stored claim, was signed before any server had answered. Other devices then read the false day and signed it too.

**Fix.** A process asks the holders for the time first, and again once its clock has been set. That costs it one round trip. [The rules](../what-a-midnight-had.md) have the costs and the failed trials.

**Test:** `test_a_new_file_from_a_wrong_clock_gets_the_holders_day` and the two after it in `tests/versions/test_saves_at_midnight.py`, and `tests/operations/test_midnights.py`.
