# Two `mv -f` onto one name could lose a file, and both exit with 0

**Found by:** a review of the fix in `bugs/rename-skips-trash.md`.

**Cause:** The command copied what had the name, and then replaced whatever had it by then. Also, a save after the copy was dropped
if a link or a symlink took the name.

**Fix:** The rename is told what the trash has, and the edit that takes the name replaces nothing else. The command then copies
the newcomer and tries again. A later version is kept as a conflict copy, whatever replaces the file.

**Test:** `tests/members/test_replacing.py`, `test_a_file_that_takes_the_name_at_any_moment_is_kept` and the one after it.
