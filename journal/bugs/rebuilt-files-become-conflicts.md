# Files that were all deleted and written anew became conflict copies

**Found by:** an independent tester of these fixes.

**How it showed:** `make clean all` in a running folder.

**Cause:** The folder looked emptied, and forgot what the new files were edits of.

**Fix:** A forgotten agreement is put back if the file returns before it has been fetched.

**Cost:** None.

**Test:** `tests/sync/test_emptying.py`,
`test_files_that_are_written_anew_while_the_old_ones_are_being_fetched_are_edits`.
