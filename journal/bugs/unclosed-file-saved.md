# The garbage collector saved half-written files in fsspec

An independent tester of the connectors found it. An export that failed replaced the good file with its first half.

**Cause.** `io`'s finalizer calls `close`.

**Fix.** The finalizer discards and warns, also that of a text wrapper. A transaction fails if one of its files is still
open.

**Cost.** A program that relied on the collector, as with `gzip.open(fs.open(...))`, has to close the file.

**Test.** `tests/members/test_fsspec_saving.py`.
