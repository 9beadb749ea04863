# A replaced file's own cap outlasted `unshare`

**Found by:** an independent tester of the fixes to names, as a lead.

**How it showed:** A file was replaced while a mount had it open, or by a move that was killed. After `unshare` had exited with 0, a former holder of the directory's cap could read that file and append to it.
The append then appeared in the tree as a conflict copy.

**Cause:** The file was in a hidden row. Those were copied to the fresh directory as they were, and freed only after 15 s or 15 minutes.

**Fix:** `unshare` frees the rows that a copy has inherited, and fails if it cannot. Their holders know only the closed directory, so none could have used them again. Rows that are made under the fresh key stay.
For a single file it frees the replaced files of that name.

**Cost:** A mount can no longer read such a file to its end. Unsharing a single file lists its directory.

**Test:** `tests/members/test_unfinished_unsharing.py`, `test_a_replaced_file_that_is_still_open_loses_its_caps_and_keeps_its_edits` and the tests after it.
