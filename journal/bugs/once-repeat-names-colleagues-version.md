# A repeated `once` edit returned a colleague's version as its own

Found by an independent tester of the fixes to saving and the store.

**How it showed.** After the colleague's save by renaming, the next `if_version` overwrote that.

**Cause.** The record keeps the number of the edit's version, and an heir took that over. New files count from 1, so the numbers
met.

**Fix.** Counts that pass to another file lose that number. A repeated append with no condition names no version either.

**Test.** `tests/simulation/test_replaced_files.py`: `test_a_repeat_does_not_name_the_version_of_the_file_that_took_its_place`.
