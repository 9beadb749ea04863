# A file that is moved to a left-out directory and saved there at once is deleted

**Found by:** an independent tester of these fixes.

**How it showed:** With no pass between the move and a save by renaming, the grid's file goes to the trash.

**Cause:** It has a new identity before it has been found.

**Fix:** It is taken to be the one file in a left-out directory that has its name and about its size, and was made after it
went. The name alone would hold up the deletion of every `index.js` that a fresh `node_modules` also has. Once it has been
found, a newer file beside it with a longer name also counts, since no scan sees it saved there.

**Cost:** At first any such file since the last pass counted, and a tester's `build/` held up a deletion. It must now be newer than the
last change to the old directory, and differ. So with `sync` stopped, a later change there hides the move. A file that also gets
a wholly different name or size there still counts as deleted: nothing is left to know it by.

**Test:** `tests/sync/test_emptying.py`, `test_a_file_that_is_moved_to_a_left_out_directory_and_saved_there_at_once_is_not_deleted` and the next two.
