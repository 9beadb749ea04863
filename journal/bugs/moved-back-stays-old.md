# A file that was moved out, edited and moved back stayed old in a large folder

**Found by:** a reading of the code.

**How it showed:** The folder was stopped meanwhile.

**Cause:** Only the directory was announced, and it had the same file.

**Fix:** A move between directories announces what it moves too. The files in a directory that is moved so still wait for the sweep.

**Cost:** A hint for each move.

**Test:** `tests/sync/test_resuming.py`, `test_a_file_that_was_moved_out_edited_and_moved_back_is_fetched`.
