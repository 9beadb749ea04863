# Far over quota, the trash of a half-unshared directory was not found

**Found by:** the random histories of the trash, one seed in 2,100.

**How it showed:** Three removed files were not listed.

**Cause:** The row that leads to the earlier trash could not be filed, and only filed entries were followed.

**Fix:** Held rows are followed too.

**Cost:** None.

**Test:** `tests/members/test_unfinished_unsharing.py`, `test_an_earlier_trash_is_found_by_a_member_who_has_no_room_to_file_it`.
