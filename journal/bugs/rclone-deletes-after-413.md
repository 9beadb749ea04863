# rclone deleted the last good copy after a refused upload

An independent tester of the connectors found it. A nightly copy of a file that had passed 4 GiB removed the backup.

**Cause.** Uploads that were refused early did not guard against the next `DELETE`.

**Fix.** Every authenticated upload that fails does, except for a lock or a condition.

**Test.** `tests/mount/test_webdav_conditions.py`.
