# Behind a cache, `open_files` replaces a file instead of appending (open)

Found by an independent tester of the connectors. `with fsspec.open_files("simplecache::tenfold://...", "ab")` leaves only the appended bytes. So does `filecache::`.

**Cause.** The cache's `open_many` does not fetch the old content, and then sends its local file as the whole. It does the same in front of `file://`.

**No fix was tried.** Fetching first would still overwrite a colleague's appends, which an append without a cache keeps. A refusal would break programs that use `ab` for new files.

**Test.** `test_cached_files_with_a_common_block_are_appended_to` in `tests/members/test_fsspec_libraries.py`, an expected failure.

**A later fix did harm,** as an independent tester found. The private copy of a file in mode `a` went by its size alone, so one that was emptied and written anew was saved as the old bytes and the new end.
Closing now compares a hash of the old part, and replaces the content if that has changed. `test_a_cached_file_in_append_mode_can_be_emptied_and_written_anew` shows it.
