# `edit` confirmed, and dropped every write, if its function started them together

Found by an independent tester of saving.

**How it showed.** 100 writes into one chunk, started with `asyncio.gather`, were confirmed, and none was in the file.

**Cause.** Writes to a plain draft took no lock. Each one past a limit began its own `resolve`, and the second of those put the
base's old chunks over the patched ones.

**Fix.** Every change of a draft takes its turn. A read collects what it needs before it first waits, so reads of a plain file
still overlap. Each edit now works on a copy of the draft, which takes no calls once the edit has ended. That closed a second
hole, found while fixing this one: a call that outlived a failed edit was saved with the other edits of its batch.

**Tried or weighed in vain.** Locking reads too would have cost directories a round trip for each page that they now fetch
together.

**Cost.** One copy of the draft's tables for each edit, and a lock for each write.

**Test.** `tests/simulation/test_drafts.py`: `test_writes_that_are_started_together_are_all_saved`,
`test_calls_that_outlive_a_failed_edit_do_not_reach_the_save_that_it_shared`.
