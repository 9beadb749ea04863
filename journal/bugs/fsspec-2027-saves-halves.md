# With fsspec 2027.1, half a file was saved, and a copy was named after a write cap

Found by an independent tester of the connector, who read that release's changes. All of the project's tests passed with it.

**How it showed.** An exception in a block of `open_files` replaced an archive with half a member. Ctrl-C while a compressor closed behind a cache saved an empty file.
`copy(CAP, "shared:dir", recursive=True)` made a directory whose name was the write cap. A file that was opened with `cache_type="blockcache"` mixed two versions.

**Cause.** The connector wraps fsspec's insides. The new release closes files past those wrappers, splits paths otherwise, and fetches blocks by name.

**Fix.** fsspec is bounded below 2027, and the file system refuses to start with a later one, since a program may bring its own.
The lower bound, 2025.7, had never been tried: 16 tests fail with it, and up to 2026.1 an `r+b` edit behind a cache is lost in silence. It is now 2026.7, the oldest that passes.
A list of sources, as in `copy([CAP], directory)`, leaked the cap with the older release too. It is now refused.

**A wrong guess.** The first bound included 2027.1, because the tests passed with it. Following it would have mended these four, and left the next release to do the same in silence.

**Cost.** A program that needs another release of fsspec cannot use the connector.

**Tests.** `test_an_unfit_release_of_fsspec_is_refused`, and `test_a_copy_is_never_named_after_its_sources_cap`, which fails without the fix.
That one, `test_a_failure_in_a_common_block_leaves_an_archive_as_it_was` and `test_a_save_does_not_reach_a_file_that_is_open` fail with 2027.1.0 when it is let in.
