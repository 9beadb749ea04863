# A query mixed two versions of a Parquet or JSON file

An independent tester of the connectors found it. `pandas.read_parquet` dropped rows, and DuckDB did the like.

**Cause.** Both open the file several times, and each open got the newest version.

**Fix.** A reader that goes straight to a Parquet file's rows must have the version whose footer was read last. One of a
JSON file must have the version of the reader that DuckDB has measured. Otherwise it raises `ConflictError`. Keeping a
version for a moment would have given other callers old data. The footer that
a thread has read and not yet used counts too, since queries may overlap.

**Cost.** Queries fail that race with a save: 58 of 381 in the tester's script, with a save every few tenths of a
second.

A second tester found that a finished query then failed later reads for good. A footer is now forgotten once it has
failed a read, and when the program replaces the file.

**Test.** `tests/members/test_fsspec_changing_files.py`.
