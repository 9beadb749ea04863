# `rclone rmdirs` removed a directory that had only symlinks

**Found by** an independent tester of the connectors, as a lead.

**How it showed.** The directory and its symlinks went to the trash, and rclone exited with 0.

**Cause.** WebDAV shows no symlinks, so the directory looked empty, and its `DELETE` is always recursive.

**Fix.** rclone's `DELETE` of such a directory gets 409, much as `rmdir` fails on a disk. Refusing every client was weighed: a file manager deletes from the bottom up, and could then never remove such a tree.

**Cost.** `rclone rmdirs` stops there with an error. `rclone purge` works only on a directory above it.

**Test.** `tests/mount/test_webdav_conditions.py`: `test_rclone_does_not_take_a_directory_of_symlinks_for_an_empty_one`.
