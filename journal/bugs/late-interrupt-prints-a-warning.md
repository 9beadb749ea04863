# Ctrl-C as a command closed its event loop printed a `RuntimeWarning`

**Found by:** an independent tester of the fixes to names, once in 146 signals.

**How it showed:** "coroutine 'shutdown_asyncgens' was never awaited", and a finished command said that it was interrupted.

**Cause:** The fix in `bugs/late-interrupt-prints-a-traceback.md` put Python's handler back when the loop stopped. Closing it runs the loop three more times.

**Fix:** The handler stays until the loop is closed. The command's own result stands. A second Ctrl-C still raises at once.

**Test:** `tests/members/test_interrupts.py`, the last two cases of `test_an_interrupt_that_comes_too_late_leaves_the_result`.
