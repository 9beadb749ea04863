# `truncate` was sent after a refused write

An independent tester of the connectors found it. In mode `r+` the file ended up empty.

**Cause.** Only `write` remembered a failure, and `io`'s buffers do not pass `flush` on.

**Fix.** `write`, `truncate`, `flush` and `close` share one failure.

**Test.** `tests/members/test_fsspec_saving.py`.
