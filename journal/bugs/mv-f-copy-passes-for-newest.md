# `trash restore` gave the copy that `mv -f` had made, and not a later version

**Found by:** an independent tester of the fixes to names.

**How it showed:** While `mv -f` sent its copy, another device saved the target and removed it. A restore then gave the older content.

**Cause:** The copy was labelled with the time at which its upload ended.

**Fix:** It has the time just before the file was read.

**Test:** `tests/members/test_replacing.py`, `test_a_later_version_that_is_removed_meanwhile_is_restored_before_the_copy`.
