# On exFAT, `mv private old; mkdir private` sent the old directory

**Found by:** an independent tester of these fixes.

**How it showed:** It had also been written to, between two passes.

**Cause:** A first scan took a name that was in use for the same thing, since inode numbers may have changed.

**Fix:** It counts as another if both its inode and its time differ.

**Cost:** Still missed if the disk was also mounted anew.

**Test:** `tests/sync/test_staying_out.py`, `test_what_is_rotated_stays_out_where_identities_do_not_last`.
