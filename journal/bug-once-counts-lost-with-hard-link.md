# A rename over a hard link dropped its `once` counts

**Found by:** an independent tester of the core.

**How it showed:** A repeated `--once` through the name, or its cap, was applied twice, and the next number was refused.

**Cause:** The counts went to the new file only if the old one ended.

**Fix:** They go to it in any case, as they are at the rename. What the old file counts later, under its other name, stays its own.

**Cost:** Replacing a hard link reads its file's header.

**Test:** `tests/members/test_once_commands.py`, `test_and_to_one_that_replaces_a_hard_link`.

**Still open:** An independent tester of the fix appended with `once` by the name during the rename. A count that lands after the counts were passed on stays with the old file, so the new one refuses the next number.
No edit is lost: it is under the other name. Such an append can land at any later time, and does not say by which name its file was opened. Passing on later counts would thus also take
those of the other name, and drop real edits of the new file as repeats. `test_known_limits.py`, `test_a_count_passes_on_if_it_lands_while_a_hard_link_is_replaced`, is expected to fail.
