# Appending behind one of fsspec's caches replaced the file

**Found by** an independent tester of the connectors. Its fixer found the other two forms.

**How it showed.** Behind `simplecache::` or `filecache::`, `with fsspec.open_files(..., "ab")` left only the new bytes, and `"r+b"` sent nothing.
A single file in mode `a` dropped whatever others had appended since it was cached.

**Cause.** A cache writes to its local copy and sends that whole. `open_many` does not fetch the copy first, and takes `r+` for reading.

**Fix.** In those modes `open_files` opens each file by itself. A file in mode `a` gets a fresh copy of its own, and closing it appends that copy's new end.

**A wrong first fix** returned the grid's own stream. A second tester showed that programs use a cache to get a descriptor, as for `tofile` or `subprocess`.

**Test.** `tests/members/test_fsspec_libraries.py`.
