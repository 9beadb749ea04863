# Another device's saves to a replaced file were deleted with it

An independent tester of the connectors found it. While a reader kept a replaced file open on the renaming device, a
colleague's `fsync` succeeded, and the text was gone once the reader closed.

**Cause.** Releasing a held row switched off the conflict copy, to let the mount's own writes go with the file. But
those are never sent.

**Fix.** Held rows keep the version at which they lost their name, also those of files that lived only moments.

**Test.** `tests/mount/test_open_files.py`.
