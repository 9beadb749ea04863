# Changes to a mapping were not saved before a lock was passed on

An independent tester of the connectors found it. Two devices that counted in turn in a mapping saw 0, 0, 1, 1.

**Cause.** The dirty pages were still in the kernel.

**Fix.** They are asked for before the lease goes back, and before a rename, a link or a new time.

**Cost.** The kernel drops its pages of files that are open for writing at those moments.

**Test.** `tests/mount/test_locked_content.py`.
