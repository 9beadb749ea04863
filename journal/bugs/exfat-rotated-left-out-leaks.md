# On exFAT, `mv private old; mkdir private` sent the old directory

**Found by:** an independent tester of these fixes.

**How it showed:** It had also been written to, between two passes.

**Cause:** A first scan took a name that was in use for the same thing, since inode numbers may have changed.

**Fix:** It counts as another if both its inode and its time differ.

A later fix, for numbers that a new mount hands to other files, let a rotated file through again unless the names were alike.
Now the number is trusted within one mount, which Linux 6.8 and later tell, and a file is also known by its first lines.

**Cost:** Still missed if the disk was also mounted anew, and the thing is a directory or has wholly new lines.

**Test:** `tests/sync/test_staying_out.py`, `test_what_is_rotated_stays_out_where_identities_do_not_last`, and the two on a file that is rotated to any name.
