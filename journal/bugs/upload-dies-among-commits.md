# Saves failed after a writer had died among a large upload's commits

**Found by** the fix of [interrupted uploads](saves-fail-after-interrupted-put.md), which left it open.

**How it showed.** In the simulator, five holders had committed an upload when its writer died. The next small save failed until two more had fetched all of it.

**Cause.** Those holders had every part on disk, but only the writer's commit could make a version of them.

**Fix.** Repair first tries to put such parts together, once the version is one that it would fetch. It learns the holes from the other servers' hashes, and the signed root checks the result.
A first try did this only for the newest version, which by then was the next save's.

**Cost.** None. Holders that have restarted since have lost their parts, and still fetch them.

**Test.** `test_holders_that_have_all_the_parts_need_not_fetch_what_five_others_have_committed` in `tests/simulation/test_broken_off_uploads.py`.
