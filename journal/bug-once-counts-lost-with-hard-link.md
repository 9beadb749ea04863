# A rename over a hard link dropped its `once` counts

**Found by:** an independent tester of the core.

**How it showed:** A repeated `--once` through the name, or its cap, was applied twice, and the next number was refused.

**Cause:** The counts went to the new file only if the old one ended.

**Fix:** They go to it in any case, as they are at the rename. What the old file counts later, under its other name, stays its own.

**Cost:** Replacing a hard link reads its file's header.

**Test:** `tests/members/test_once_commands.py`, `test_and_to_one_that_replaces_a_hard_link`.
