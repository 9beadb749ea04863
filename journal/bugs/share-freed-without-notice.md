# A share that was freed without a notice took a colleague's last copies along

**Found by:** a test that failed once in CI.

**How it showed:** Two passes ran while the owner's trash was freed as 0.6.0 does it, and the folder deleted its copies. The second pass was an accident: another session in the test's process helped to free the rows.

**Cause:** The folder knew a freeing by an empty directory with discarded rows. That is one stage of it. It missed these:

- a reader has dropped the rows, as the folder's own first pass does, and the directory is not deleted yet;
- the folder has added a file since, or a late save has spared one;
- only the first 256 names have gone;
- the folder has a read cap, which showed no rows, or starts at the share's cap, and so has no link.

**Fix:** The rule rests on what lasts (`planning/last_copies.py`). If a share has lost half of its files, or 128 names, the record marks them. A marked file is deleted only if the share has no discarded row, and the grid then still has that file. Each step judges the share again, since its plan may have seen only part.

Never following a final deletion in a share would need no threshold. It was not chosen, since each emptied trash, and each file that a mount saves and then renames, would leave a question with every colleague who was offline.

**Cost:** Two more reads for each deletion that is followed outside `home:`. After `rm --final` of half of a share, each colleague deletes their own copy. A freeing by 0.6.0 that spares most files, because they were saved during it, is still followed for the rest.

**Test:** `tests/sync/test_last_copy.py`, those that begin with `test_they_stay`. One is expected to fail.
