# Saves failed long after stand-ins had replaced four holders

**Found by** an independent tester of the protocol, on real processes.

**How it showed.** Four holders were paused during a large append. Small saves failed until the stand-ins had fetched all of it.

**Cause** and **fix** are those of [the interrupted upload](saves-fail-after-interrupted-put.md). The attempt also ends once seven cannot be
had without holders that have been replaced, and the next one sends the stand-ins their parts.

**Cost.** None beyond that one's.

**Test.** `test_an_upload_goes_on_with_the_stand_ins_of_four_holders_that_it_has_lost` in `tests/simulation/test_broken_off_uploads.py`.
