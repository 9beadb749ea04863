# rclone deleted the old file after the gateway was paused

**Found by** an independent tester of the clients.

**How it showed.** The gateway was paused during an upload, for longer than rclone waits. On waking it obeyed rclone's clean-up, so the good file went to the trash, and its caps stayed with it.

**Cause.** A `DELETE` was refused only while an upload was being saved, or after it had failed. This one was still being read.

**Fix.** The first `DELETE` during an upload is refused too. Only the first, so that a stalled client cannot keep a file from being deleted.
The check is repeated after the file has been looked up, in case both requests were waiting and the `DELETE` was begun first.

A second tester paused it for longer. rclone repeated its `DELETE`, and the refusal went to the dead connection. A `DELETE` that rclone has hung up on now does nothing, and does not count as the first.

**Test.** `test_the_first_delete_during_an_upload_is_refused`.
