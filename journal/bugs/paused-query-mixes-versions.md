# A query that paused could mix two versions

Found by a developer, by reading the check on queries.

**Cause.** The check forgot a Parquet footer after ten minutes, and a JSON scan after ten idle seconds.

**Fix.** Neither is forgotten by time. DuckDB 2.0 was seen to close the reader that it measures as its query ends, also for views, prepared statements and
streamed results, so an open one means a query under way.

**Cost.** A program that reads into the middle of a Parquet file which has changed since it read the footer gets one `ConflictError`, however long ago that was.

**A second query.** A query could pause for over 2 s between a footer and its rows, while the file changed and another query of the same process read the new footer.
Its next calls are then the same as those of the second query's worker on a reused thread. A thread is now held to its unused footer for ever, and fails once.

That has a price, for which we first turned it down. A thread that has only looked at a schema or counted rows has an unused footer too. On a real grid, 47 of 120 rounds of a query and such a look failed, each begun after the file's last save. A needless error is better than a wrong sum.

**Another thread.** pyarrow reads rows in other threads than the footer. A dataset that had failed once even passed the next time, with the old footer's statistics and the new rows, and so left rows out.
But pyarrow wraps the file system anew for each dataset, and opens every file through that wrapper. The wrapper now carries the dataset's footers. We first patched the wrapper's class when a file was asked about. A tester of that found a dataset that opens first, so the wrapper is now taken from the stack. DuckDB's idle reader already ties its query to a footer.

**Still open.** If two queries share one `pyarrow.fs.PyFileSystem`, or a library opens files itself in pyarrow's way, nothing links rows to a footer. Failing every reader of a file of which the process has seen two footers would end that, and with it every later query.

Dask chooses row groups by one footer, and reads them by another. That is open too, and was found by the same tester.

**Tests.** `tests/members/test_fsspec_changing_files.py`: `test_a_query_that_pauses_while_the_file_changes_fails`, `test_a_pyarrow_dataset_never_goes_by_its_old_footer_whatever_other_queries_have_read`, and
`test_a_query_that_pauses_while_another_reads_the_new_footer_fails`, whose second case is expected to fail.
