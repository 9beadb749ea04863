# Clearing appended bytes through a mapping failed

Found by an independent tester of the mount.

**How it showed.** Once another lock holder had grown a file, writing zeros there through a mapping gave `ESTALE` until the file was closed.

**Cause.** The kernel zeroes its cache between what it takes for the end and a write beyond it. The mount could not tell those zeros from a program's, and
refused both.

**Fix.** The other inodes are told the new size as soon as the file grows, so the kernel has no gap to fill, and the guard is gone. FUSE's `NOTIFY_STORE` is the
only message that raises a size. With no bytes it does nothing, which was the first attempt. A real byte could land on a newer write, so the byte comes from
unreadable memory, and the kernel takes the size alone. This was run on Linux 7.3 only.

**Tests.** `tests/mount/test_locked_content.py`: `test_a_mapping_can_clear_what_another_holder_appended_before_it_was_made` and
`test_one_holders_mapped_page_does_not_zero_what_another_has_appended`.
