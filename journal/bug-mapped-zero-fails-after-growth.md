# Open: clearing appended bytes through a mapping fails

Found by an independent tester of the mount.

**How it showed.** Once another lock holder had grown a file, writing zeros there through a mapping gave `ESTALE` until the file was closed.

**Cause.** The guard against the kernel's own zeros, `Node.unsure_from`, is lifted only at a close, and not once the kernel knows the new size. It is new since 0.4.0.

**Fix.** None tried yet.

**Test.** `tests/mount/test_locked_content.py`: `test_a_mapping_can_clear_what_another_holder_appended_before_it_was_made`, expected to fail.
