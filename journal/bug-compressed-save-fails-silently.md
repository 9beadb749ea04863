# A compressed file's failed save was reported as a success

An independent tester of the connectors found it. With `compression=`, a save over quota ended well.

**Cause.** A compressor does not close the file under it, so only the finalizer saved it.

**Fix.** `open` returns an object that closes both.

**Test.** `tests/members/test_fsspec_saving.py`.
