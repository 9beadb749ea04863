# Near a full quota, `mv -f` deleted a removed tree to make room for its copy

**Found by:** an independent tester of the fixes to names.

**Cause:** The fix in `bugs/rename-skips-trash.md` made its copy as an ordinary save, for which the trash gives way.

**Fix:** Nothing gives way for that copy. Without room, the move is refused. That was too strict for copies that the overdraft does not cover:
see `bugs/mv-f-refused-for-a-large-file.md`.

**Test:** `tests/members/test_replacing.py`, `test_a_full_quota_neither_prevents_the_move_nor_costs_any_trash`.
