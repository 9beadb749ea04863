# The test of `fusermount3 -u` timed out now and then

Found by a developer, in a full test run.

**How it showed.** `tenfold mount` had not ended 60 s after the unmount.

**Cause.** The test's. A mount namespace that another program makes meanwhile, as the audit does, has a copy of the mount. The kernel
ends a FUSE connection only with its last copy. With such a namespace held open, the test fails every time.

**Fix.** The test removes the mount point, which detaches the copies. It then passes with the namespace open. Its limit is unchanged.

**Test.** `tests/mount/test_files.py`: `test_fusermount_ends_the_command_and_a_kill_leaves_no_mount`.
