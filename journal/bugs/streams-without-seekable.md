# A mapping or a member of a streamed archive could not be saved

Found by an independent tester of the clients, as a lead.

**How it showed.** `replace(mmap)` and `replace(archive.extractfile(...))` of a `r|` archive raised AttributeError. Nothing was changed.

**Cause.** Both have `read`, but no `seekable` that works.

**Fix.** Such a stream is copied once, as a pipe is.

**Test.** `tests/simulation/test_callers_objects.py`, the last two. Both failed without the fix.
