# An edit raised IndexError when it read its draft after a write of over 1 MiB to a file with a table

Found by an independent tester of saving.

**How it showed.** `IndexError: pop from an empty deque`, with no fault. Two testers met it by different ways.

**Cause.** Several reads of one draft waited in `Spool._drain` for the same task, and each then popped one. One of them could also
go on to read slots that were not yet written.

**Fix.** A task is popped only by whoever finds it finished at the front. A waiter that is cancelled no longer cancels it.

**Test.** `tests/simulation/test_drafts.py`: `test_a_draft_can_be_read_after_a_large_insertion`.
