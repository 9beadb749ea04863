# fsspec's `rsync` returned after a copy had failed, and went on to delete

Found by an independent tester of the connector. With `delete_missing=True`, a file that had been renamed at the source was then on the grid under neither name.

**Cause.** `fsspec.generic` ignores each file's error by default when it copies between two file systems. A full quota or an outage passed for success.

**Fix.** If either side is the grid, it raises the first error, after trying the other files. An explicit `on_error="ignore"` cannot be told from the default, so it raises too. `on_error="return"` still gives the errors.

**A first fix did harm,** as another tester found. It raised for a directory in a list of sources, which fsspec copies and then fails to clean up, and it lacked a parameter's name.

**Test.** `test_rsync_deletes_nothing_after_a_copy_has_failed`, which fails without the fix.
