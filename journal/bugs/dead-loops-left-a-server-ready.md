# A background loop could die unnoticed

**Found** by a reviewer, by reading. No loop was seen to die.

**Cause.** The loops of repair, scrubbing, history and audits lay in lists that nobody looked at until the server closed, where their errors were dropped. The server went on saying that it was ready.

**Fix.** `base.tasks.Supervisor` logs such an error, and the server then exits with 1, on which its unit starts it again.

**Cost.** An error that returns with each start keeps the server down, where it used to go on without that loop. Membership's loops are not supervised; asyncio logs their errors.

**Test:** `tests/operations/test_mishaps.py::test_a_server_whose_background_work_dies_logs_that_and_ends`.
