# Calls that met a closed connection seemed cancelled

Found by an independent tester of the core as a lead, and reproduced by a developer on real processes.

**How it showed.** An edit that was still under way when `async with tenfold.connect()` ended, or that began afterwards, ended with a bare `CancelledError`.
A task group takes that for no failure, so a program could exit with 0 although its edits were not saved. Others had taken effect.

**Cause.** Closing cancels the device's background tasks. A call that awaited one of them, a poll or a fetch ahead, inherited its cancellation.

**Fix.** `Groups.join` turns that into the error that the blocking API already gave. An edit that had been sent ends with `OutcomeUnknownError`.
It is no `UnavailableError`, which would say that nothing was applied, and which `watch` would wait out for ever.

**Test.** `tests/cluster/test_closing.py`. All four cases failed without the fix.
