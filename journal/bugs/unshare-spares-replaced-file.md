# A replaced file's own cap outlasted `unshare`

**Found by:** an independent tester of the fixes to names, as a lead.

**How it showed:** A file was replaced while a mount had it open, or by a move that was killed. After `unshare` had exited with 0, a former holder of the directory's cap could read that file and append to it.
The append then appeared in the tree as a conflict copy.

**Cause:** The file was in a hidden row. Those were copied to the fresh directory as they were, and freed only after 15 s or 15 minutes.

**Fix:** `unshare` frees the rows that a copy has inherited, and fails if it cannot. Their holders know only the closed directory, so none could have used them again. Rows that are made under the fresh key stay.
For a single file it frees the replaced files of that name.

**That was not all,** as a tester of the fix found. A file could be replaced between its directory's fresh key and its own turn. Each listing now frees the replaced files that had old caps.
Freeing an upload's row also made that `put` say that too few servers had answered. Those words stood in for every doubt without a cause, and now say that the file was deleted, unshared or changed.

**Open in 0.5.0:** If the name is changed after the save and is then unshared alone, the replaced file keeps its own cap until the mount closes it. Only the old name ties its row to its heir,
and that may be in another directory by then. Freeing all replaced files of the directory would break other open files and still miss that. Unsharing the directory ends the cap.

**Since 0.6.0** a replaced file is only a pointer to its heir, so closing the heir ends its cap. See [renaming-once.md](../renaming-once.md).

**Cost:** A mount can no longer read such a file to its end. Unsharing a single file lists its directory.

**Test:** `tests/members/test_unfinished_unsharing.py`, `test_a_replaced_file_that_is_still_open_loses_its_caps_and_keeps_its_edits` and the tests after it.
