# Three changes that a folder got wrong beside a skip or a link

**Found by:** independent testers of the app and the synced folder.

**How it showed:** Replacing `a` by its copy moved the skipped `a/b` for everyone. A deletion made during a pause was dropped when its directory was taken off. A file that was moved over a name in a read-only link left the grid, though its copy was refused.

**Cause:** A replaced directory takes all it holds to a spare name. A skip forgets all that is missing. Only a move to a free name held its original.

**Fix:** A directory that holds a skipped one is never taken for replaced, and is doubted if it is shared. The app names what is missing, and offers to send those deletions; sending them unasked would trash what was deleted only to free the disk. The original stays until the save is recorded.

**Cost:** Such a directory keeps its caps when it is made anew.

**Test:** `tests/sync/test_skipping.py`, `tests/app/test_true_words.py` and `tests/sync/test_links.py`.
