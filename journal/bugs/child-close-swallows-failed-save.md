# A child's `close` counted as telling the program of a failed save

An independent tester of the clients found it. Changes were lost and the mount ended with exit code 0.

**Cause.** A child closes its copy of each descriptor, and nobody hears that error.

**Fix.** A failed `close` counts as heard only if the kernel then releases the handle.

**Test.** `tests/mount/test_open_files.py`.
