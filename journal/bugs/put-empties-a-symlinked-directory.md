# fsspec's `put` made an empty directory of a symlink

**Found by** a review of the manual's limits.

**Cause.** fsspec does not enter a symlink that it meets in a tree, but then takes it for a directory.

**Fix.** It is sent as a symlink, which `get` brings back. A first attempt in `_put_file` did nothing, since fsspec makes the directories before it calls that.
An independent tester of the fix found that it failed on the empty directory which 0.6.0 had left. That is now removed first.

**Test.** `members/test_fsspec_saving.py::test_put_keeps_a_symlink_to_a_directory_that_it_does_not_enter`.
