# rclone deleted the old file after the gateway was restarted

Found by an independent tester of the clients. A restart broke an upload off. rclone's clean-up reached the new process and took the good file to the trash.
Its retry made a new file, so a cap that had been shared stayed old.

**Cause.** Only the process that saw an upload fail refused the next `DELETE`.

**Fix.** For ten minutes after a start, rclone's first `DELETE` of a file that this process has not shown it is refused too. Keeping the failed uploads on disk would
have missed one that was sent while no process ran.

**Cost.** A deletion that rclone had planned before the restart fails once. The rule goes by the `User-Agent`, and by any rclone's listing.

**Test.** `tests/mount/test_webdav_conditions.py`.
