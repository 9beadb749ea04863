# A file that is moved out of a left-out directory is synced

**Found by:** a review of the threat model.

**How it showed:** `mv private/diary .` sends the file.

**Cause:** What is inside a left-out directory is not noted.

**Fix:** None, since no promise is broken. The manual of 0.4.0 says of this very move, "That is synced". Only the member can
make it: the grid does not have the file, so no colleague's change moves it, and the directory itself stays out under any
name. Keeping it out would leave each file that is finished in `drafts/` or `build/` and then moved into place with no
copy on the grid.

**Test:** `tests/sync/test_staying_out.py`, `test_what_the_member_moves_out_of_a_left_out_directory_is_synced`.
