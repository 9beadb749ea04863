# Fixes of the synced folder held back or undid good work

**Found by:** an independent tester of these fixes.

**How it showed:** After `make clean` or a build, half of a git commit or of a renamed document was sent. A colleague's checkout stopped the member's edits in a share. A notice of removal outlived a move out of the removed tree, and stopped the owner's own folder after a restore by 0.6.0. A laptop put back a share that `rm -r` had removed. Work that was done after going back in time became a conflict copy. A rename beside a build was held in a running folder. Releasing an inner folder sent what that would have kept out, and *Compare afresh* dropped the limit on bandwidth.

**Cause:** Each rule was wider than its reason.

**Fix:** A vanished left-out file holds back only new files around it, with what may have been renamed to them. No question concerns `.git`. A new directory is doubted only if it has readers of its own. A move lifts the notice, and a folder believes one only where it comes by a link, an alias or a cap. Only a tree that a folder has removed is put back, and that is logged. Going back forgets only edits from before it. A rename whose other end is seen raises no question. An inner folder is scanned before it is released. Sound choices stay.

**Cost:** The first of these let a secret through, and [was widened again](edited-then-renamed-leaks.md). A tree that a folder has removed still comes back whole if a colleague changes it before a late device has followed.

**Test:** `tests/sync/test_limits.py`, `test_no_question_lets_half_of_a_change_through`, and tests in `test_last_copy.py`, `test_links.py` and `tests/app/test_true_words.py`. The narrower putting back, the rename and the limit were checked only with the tester's scripts.
