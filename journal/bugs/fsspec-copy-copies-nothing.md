# A recursive `copy` to a missing alias returned, and copied nothing

Found by an independent tester of the clients.

**Cause.** With `recursive`, fsspec ignores every `FileNotFoundError`, meaning sources that have vanished. A missing target raises the same.

**Fix.** The error is passed over only if the source is in fact gone.

**Test.** `tests/members/test_fsspec_libraries.py`: `test_a_recursive_copy_passes_over_a_missing_source_but_not_a_missing_target`.
