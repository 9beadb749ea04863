# One save can reach a file that has just been moved out of the directory

**Found by:** a review of the synced folder's checks.

**How it showed:** The folder checks the file's names, a colleague moves it out, and the save then changes it in its new place.

**Cause:** The name and the content are in different files, on different servers. A server accepts a save by the file's own
key and version, and a move changes neither.

**Fix:** None is possible in the folder. Whatever it reads last, the move can come after that, and the file's holders then get
the same messages as with no move. Only the mover could stop it, by changing each moved file, which is what `unshare`
does. For every move that would be a save of each file in the tree, and would make colleagues' pending edits conflicts.
Undoing the save needs the overwritten content, and a second change in the new place. The manual of 0.4.0 names this one save as its exception.

Both were weighed again for 0.7.0, and neither was built. A save by the mover would cover single files only, and would fail every program's
`if_version` after a move. And the folder cannot tell whether its save came before the move, in which case undoing it would destroy what the mover meant to take.

The folder does check again afterwards, so the edit also stays in the directory.

**Test:** `tests/sync/test_limits.py`, `test_no_save_follows_a_file_that_is_moved_out_after_the_last_check`, is expected to fail.
