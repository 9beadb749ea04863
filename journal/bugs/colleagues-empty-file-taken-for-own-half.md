# A folder wrote a rotated file's content into its successor

**Found by:** an independent tester of the synced folder. The fix for half-restored files had caused it.

**How it showed:** `slow-job > orders.txt` was first sent empty. When a colleague later ran `mv orders.txt done.txt; touch orders.txt`, the folder
wrote the old content into the new file.

**Cause:** The note of what was sent unfinished had only a path and a content, and never ended. Any later empty file of that name matched it.

**Fix:** The note also has the file's identity on the grid, once that is known. Each save leaves only its own content in it, and that of the whole file ends it.

**Test:** `tests/sync/test_undoing.py`, `test_a_colleague_can_rotate_a_log_that_was_added_while_it_was_open_and_empty`.
