# `unshare` deleted an edit that a dead save by renaming had yet to keep

**Found by:** an independent tester of the core.

**How it showed:** A rename died halfway, and a colleague appended through the cap. The owner had no room for the conflict copy. `unshare` exited with 0, and the append was gone.

**Cause:** It started to finish the rename, but did not wait for that, and then deleted the replaced file as a mere pointer.

**Fix:** It waits, and a failure is its own. Without room the file keeps its key, and the command says so.

**Test:** `tests/members/test_unfinished_unsharing.py`, `test_an_edit_through_the_cap_after_a_save_that_died_outlasts_the_unsharing`.
