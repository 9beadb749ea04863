# An upload that crossed midnight was held in place of the old content

**Found** by an independent tester who recorded calls across a midnight. Reads gave the old content until 40 s after midnight. After an erasure, only the upload was left for that midnight.

**Cause.** The day was signed before the first part left, and holders believe it until 01:00.

**Fix.** If the day has changed when seven holders have the parts, the device signs again and reuses them. [The rules](../what-a-midnight-had.md) have the costs and the failed trials.

**Test:** `test_an_upload_that_ends_after_midnight_counts_for_the_new_day_and_is_sent_once` in `tests/versions/test_saves_at_midnight.py`.
