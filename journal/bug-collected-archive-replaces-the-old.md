# Part of a ZIP archive replaced the whole one

A tester's lead, which the fixer of the connectors reproduced on real processes. A program wrote some members to a `ZipFileSystem`, and then failed:
with an exception that was caught, in a thread, or by `sys.exit(1)`. The grid had an archive of those members, and the old one was gone.
Also, `with fsspec.open("zip://...")` could not raise a failed save, and `open_files` with mode `a` left an unreadable archive.

**Cause.** fsspec's finalizer closes the archive, and so did Tenfold's exit handler. Neither knows whether the work was done.

**Fix.** An archive that a program has made is saved only by `close`. One that fsspec has made for an address collects each member as a `w` file does,
so that no half member enters it, and is saved with the last member that `fsspec.open` or `open_files` has named.

**Cost.** A program that never closes its own `ZipFileSystem` gets a `RuntimeWarning` and no archive. A member that is written through an address passes through a second scratch file.

**Still open.** What `url_to_fs` or `get_mapper` has made is saved when it is collected, even after a caught failure between two members. pandas's `to_parquet` never closes it,
so requiring `close` would lose its output. `test_a_mapping_onto_an_archive_is_not_saved_after_a_failure_that_is_caught` is expected to fail.

**Test.** `tests/members/test_fsspec_libraries.py`.
