# DuckDB gave wrong sums for a Parquet file that nobody was changing

The test for mixed versions found it. On 0.4.0, 36 of 60 sums over ten row groups were wrong or failed.

**Cause.** DuckDB's threads each call `seek` and then `read` on one file object, with no lock. Also, `threading.local`
is emptied between the calls from such a thread, so `size` did not find the file that it had just opened. The first
attempt missed that, and a third of the sums still failed.

**Fix.** A file that DuckDB has measured remembers each thread's last `seek`. All 60 sums were then right.

**Test.** `tests/members/test_fsspec_changing_files.py`.
