# After an exception, `commit()` returned without saving

**Found by** an independent tester of the connectors. A transaction in which such an exception was caught also saved its other files.

**Cause.** A discarded file looked like a saved one: its content was closed, and it had no failure.

**Fix.** Discarding is a failure, so `commit` raises and the file is not whole. Keeping the content for a later `commit` would let a `finally` block save half a file.

**Tests.** In `members/test_fsspec_saving.py`: `test_a_commit_after_a_close_that_saved_nothing_fails` and the next.
