# `mv -f` was refused when the quota was full of trash

**Found by:** an independent tester of the fixes to names. The fix in `bugs/mv-f-uses-up-the-overdraft.md` had caused it.

**How it showed:** With 4.5 of 5 MB in the trash, `mv -f` over a file of 100 kB exited with 4 if that was a colleague's, had a hard link, or had once had one.
Nothing was lost.

**Cause:** No trash gives way for the copy, and that fix had taken the overdraft from all such copies.

**Fix:** Every copy may use the overdraft if the member is at most 0.5 MB over after the move. The next ordinary save pays that back out of the trash.
A refusal names `trash empty`.

**Weighed in vain:** Letting the trash give way. That was `bugs/mv-f-deletes-older-trash.md`, and one copy of a command could push out another.

**Cost:** Copies that the move does not pay back are sent one at a time, so that each sees what the others owe.

For copies that need more than that, see `bugs/mv-f-refused-for-a-large-file.md`.

**Test:** `tests/members/test_replacing.py`, `test_any_small_file_is_replaced_when_the_quota_is_full_of_trash` and the next two.
