# A refused save was given as midnight's version

**Found** by an independent tester who recorded calls across a midnight. A save raised `ConflictError` just before midnight. `--at` midnight gave its content, and `history` listed it.

**Cause.** Holders store a write that comes beneath a higher claim, and held it like any other when the rival's version dropped it the next day.

**Fix.** Such a copy has no day until it is shown to stay. One that 0.8.0 has held gives an error if the next version skips it. [The rules](../what-a-midnight-had.md) have the costs and the failed trials.

An independent tester of the fix found that such a copy's missing day was taken for a day far ahead, so each lost race was charged as a hold, and saves were refused at a fifth of the quota. It is now charged by the present day.

**Test:** the first five of `tests/versions/test_saves_at_midnight.py`.
