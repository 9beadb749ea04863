# Files that were only on one computer went unnamed under "All is saved"

**Found by:** independent testers of the app.

**How it showed:** A save into a directory that was taken off, a new directory under an old skip's name, and a folder that had once been synced by itself. A directory was "Only in Tenfold" while the quota refused one of its files.

**Cause:** No scan entered a skipped directory, and the page showed the wish as a fact. An inner folder counted as synced for as long as it had a record.

**Fix:** A skipped directory that is on the disk is watched, and its files make it "kept out". The page goes by the disk, and lists every skip. An inner folder that nothing runs needs the member, and can be released.

**Cost:** A watch for each such directory.

**Test:** `tests/sync/test_skipping.py` and `test_nesting.py`; `tests/app/test_true_words.py`.

**A later find.** An independent tester took off a directory that had a kept-out file. That passed for an ignored one, and all was called saved. Now only what a list names goes unmentioned there, and *Quit* warns of kept-out files. `tests/sync/test_skipping.py`, `test_a_file_in_it_that_was_kept_out_is_still_named`, has the test.
