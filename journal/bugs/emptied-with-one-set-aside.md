# A file that had been moved to a left-out place hid that the folder was emptied

**Found by:** an independent tester of these fixes.

**How it showed:** `rm -r *` then deleted everything.

**Cause:** It counted as moved, and so as still there.

**Fix:** It counts neither way.

**Cost:** None.

**Test:** `tests/sync/test_emptying.py`,
`test_a_file_that_was_moved_to_where_it_is_left_out_does_not_hide_that_the_folder_was_emptied`.
