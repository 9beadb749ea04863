# Closing a ZIP archive saved nothing

Found by an independent tester of the connectors.

**Cause.** `ZipFileSystem.close` finishes the archive and leaves its file to the garbage collector, which at exit comes after the connection has closed.

**Fix.** `close` is wrapped, and closes a Tenfold file that the archive has opened. A `zip://` address gives a program no archive to close, so those are finished at exit,
unless the program has crashed. Appending to a missing archive also failed, because `zipfile` expects an `OSError` from a seek before the start.

Writers of pandas, pyarrow, numpy, tarfile, zarr, xarray, Dask and DuckDB were run on real processes too, and all saved.
A second tester showed that an exception inside `with fsspec.open("zip://...")` saved half an archive when that was collected. The exception now reaches the file below.
What was left is in [the entry on collected archives](collected-archive-replaces-the-old.md).

**Test.** `tests/members/test_fsspec_libraries.py`.
