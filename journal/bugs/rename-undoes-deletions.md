# Deletions were undone while the last other file was being renamed

**Found by:** an independent tester of these fixes.

**How it showed:** `mv draft3 final; rm draft1 draft2` on a slow line brought the drafts back.

**Cause:** The fix for emptied-during-fetch ignored every path that a step was at work on, so the folder looked emptied.

**Fix:** A moved file, and one that is being replaced, count as present.

**Cost:** None.

**Test:** `tests/sync/test_emptying.py`, `test_a_folder_is_not_emptied_while_a_step_is_at_work_on_its_last_file`.
