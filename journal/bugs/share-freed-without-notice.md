# A share that was freed without a notice took a colleague's last copies along

**Found by:** a test that failed once in CI.

**How it showed:** Two passes ran while the owner's trash was freed as 0.6.0 does it, and the folder deleted its copies. The second pass was an accident: another session in the test's process helped to free the rows.

**Cause:** The folder knew a freeing by an empty directory with discarded rows. That is one stage of it. It missed these:

- a reader has dropped the rows, as the folder's own first pass does, and the directory is not deleted yet;
- the folder has added a file since, or a late save has spared one;
- only the first 256 names have gone;
- the folder has a read cap, which showed no rows, or starts at the share's cap, and so has no link.

**Fix:** In a share, a file is deleted from the folder only if the share has no discarded row, and the grid then still has that file (`acting/following.py`). When a link goes, the record marks its files for the same check. An empty file is exempt, since it may skip the trash, and so is a directory that was made for the member's own alias.

A first fix applied this only once a share had lost half of its files, or 128 names. A freeing that spared most files, because they were saved during it, then still took the copies of the rest.

**Cost:** Two or three more reads for each deletion that is followed in a share. A colleague's `rm --final` is not followed, nor is a deletion whose trash was emptied, or expired, before the folder saw it. Nor is that of a file which a mount had twice replaced by renaming since the folder saw it. The member deletes each such copy. Two older tests expected that of a folder that starts at a cap, and were changed.

**Test:** `tests/sync/test_last_copy.py`, those that begin with `test_they_stay`, and `test_of_a_shares_deleted_files_only_those_stay_that_the_grid_has_lost`.
