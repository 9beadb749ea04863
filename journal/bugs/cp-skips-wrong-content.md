# `cp` recorded one content's digest for another

An independent tester of devices found it. An edit during a copy, later undone, was never copied again.

**Cause.** The digest and the upload were two readings.

**Fix.** The digest is dropped if the source's inode, size or change time differs afterwards. For a new file that is a
save of its own, just after the file gets its name.

**Test.** `tests/members/test_copying_overlaps.py`.
