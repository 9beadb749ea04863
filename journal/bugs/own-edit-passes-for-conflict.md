# A program's own edit of a file that it had set aside became a conflict copy

**Found by:** random calls on a mount and on a local disk side by side, in 2 of 80 seeds.

**Cause:** A file object remembers which versions its session has saved. Once enough other files had been used, it was dropped, and those saves passed for another device's.

**Fix:** The record of the move keeps the object.

**Test:** `tests/members/test_renames.py`, `test_a_programs_own_edit_of_what_it_has_set_aside_is_no_conflict_however_many_files_it_opens`.
