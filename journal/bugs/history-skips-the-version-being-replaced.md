# History skipped the version that was just being replaced

The audit's new rule that history has every whole save failed in 2 of 187 listings of its first long run. Each lacked the version just before the current one, and later listings had it.
So `--at` could give the version before the right one, with a warning that the right one was not kept. It was never released.

**Cause.** The run had three liars, who were the first suspects. But a reader is given a save that seven holders have, while a holder listed the replaced copy only once the save's notice had pushed it out of the file's state.
If the writer dies in between, as a stopped mount may, that lasts until the holders finish the save.

| Option | Result |
|---|---|
| The reader takes the older copy from the file's state | It would have to pin it, or change its way of reading when the notice comes. Not built |
| **Holders also list and serve a saved copy in their state that a newer header names** | Chosen. It is the rule by which they will hold it |

If the newer save then fails, the listed version is the current one, which readers and repair already pass over.

**Test:** `tests/versions/test_mending.py`.
