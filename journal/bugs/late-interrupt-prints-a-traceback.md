# Ctrl-C just as a command finished gave a traceback

**Found by** an independent tester of names and the trash, once, on a `mv`.

**How it showed.** Exit 1, with "Event loop stopped before Future completed".

**Cause.** asyncio's handler raises at once if the main task is done. The callback that stops the loop was then still queued, and stopped the loop's clean-up instead.

**Fix.** The deferring handler stays until the loop has stopped, and does nothing if the work is done by then. The command's own result stands.

**Test.** `tests/members/test_interrupts.py`: `test_an_interrupt_that_comes_too_late_leaves_the_result`. Its first version failed without the fix, but only as "interrupted". The traceback also needs a generator that is left to close.
