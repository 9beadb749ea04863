# An exception from a `progress` callback never reached the caller

Found by an independent tester of saving, as a lead.

**How it showed.** A program raised from its callback to call a large upload off. The content was saved, and the call returned.

**Cause.** Each share is sent by a task of its own, which also reports. The exception ended that task, and counted as one server's failure.

**Fix.** The first exception cancels the save, and the call raises it. As with any cancelled call, the edit may still take effect.

The fix at first left a new file charged for good if the callback of `grid.create` raised at 100%, as an independent tester of it showed.
That file is now deleted, as after a cancelled call.

**Test.** `tests/simulation/test_callers_objects.py`, the first. Both cases failed without the fix.
