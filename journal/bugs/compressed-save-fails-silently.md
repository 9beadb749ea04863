# A compressed file's failed save was reported as a success

An independent tester of the connectors found it. With `compression=`, a save over quota ended well.

**Cause.** A compressor does not close the file under it, so only the finalizer saved it.

**Fix.** The compressor is wrapped in an object that closes both.

That first fix lost what was written through `fsspec.open(...).open()`, which adds its compressor elsewhere, as a
second tester found. The compressors are now wrapped in fsspec's own table, for this file system's files only.

**Test.** `tests/members/test_fsspec_saving.py`.
