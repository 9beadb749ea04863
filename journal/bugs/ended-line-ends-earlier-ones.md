# Ending one withdrawn line also ended the earlier ones

**Found by:** an independent tester of the synced folder.

**How it showed:** A colleague emptied a list of `*.key` and then `reports/*`. The member released `reports/q1.txt`, and their later `reports/bank.key` was sent.

**Cause:** An earlier list was asked only for its last matching line. If that had been ended, the name counted as free.

**Fix:** An earlier list is matched without its ended lines. A release ends every line that names the thing, or it would stay out.

**Test:** `tests/sync/test_withdrawn_lines.py`, `test_the_other_line_still_holds_for_a_name_that_both_match` and the next.
