# A tree that was renamed, and later removed, was deleted for good

**Found by:** an independent tester of names and the trash.

**How it showed:** The trash was empty after `remove(recursive=True)`.

**Cause:** The removal was taken for the end of an editor's save, although no file had replaced anything.

**Fix:** Only files are noted as set aside, and the trash is skipped only if the file was really replaced.

**Cost:** None.

**Test:** `tests/members/test_skipping_the_trash.py`, `test_a_tree_that_was_set_aside_goes_to_the_trash`. The case that first
showed it passes on real processes.
