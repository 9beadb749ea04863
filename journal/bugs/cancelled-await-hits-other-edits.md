# An edit that awaited a cancelled task cancelled the others in its save

Found by an independent tester of the core.

**How it showed.** Appends that nobody had cancelled ended with `CancelledError`, and were not saved.

**Cause.** Any `CancelledError` from an edit's function was taken for the cancelling of the whole save.

**Fix.** Unless the save's own task is being cancelled, it is that edit's failure alone.

**Test.** `tests/simulation/test_own_outcomes.py`: `test_an_edit_that_awaits_a_cancelled_task_cancels_no_other`, which failed without the fix.
