# Deleting a file whose old name had been used again destroyed it

**Found by:** an independent tester of the connectors.

**How it showed:** Through WebDAV or fsspec, last year's report skipped the trash, and its cap opened this year's.

**Cause:** A rename counted as the start of an editor's save for as long as the process ran.

**Fix:** It counts for 10 s, and 10 s more for each MB of the new file, up to 5 minutes. A final removal never counts.

**Cost:** After a slower save, the cap stays with the old file, in the trash.

**Test:** `tests/members/test_skipping_the_trash.py`, `test_a_file_that_was_set_aside_a_while_ago_goes_to_the_trash_with_its_cap`.
The case that first showed it passes on real processes.
