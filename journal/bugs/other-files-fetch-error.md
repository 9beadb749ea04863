# An edit that could not read another file failed the edits beside and behind it

**Found by** reading the code, and shown in the simulator.

**How it showed.** An edit's function read a second file whose shares were out of reach. The function was run again until the timeout, and then every edit of the first file
that shared its save or waited behind it ended as "unavailable", although that file's servers were well.

**Cause.** Any `FetchError` from an edit was taken to be about the save's base.

**Fix.** The error names its file. One about another file is the edit's own failure, like any other exception from its function. Tenfold's own copies from one file to another
(`copy_content`) still have their save tried again.

**Test.** `tests/simulation/test_failing_functions.py`: `test_another_files_trouble_fails_only_the_edit_that_reads_it`.
