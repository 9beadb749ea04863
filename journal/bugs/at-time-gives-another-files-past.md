# `--at` gave the past of whatever has the name now

**Found by** an independent tester of other systems' public bug reports.

**Seen.** After two renames, `get prices --at T` printed a draft that never had that name, and a restore of a directory emptied it.

**Cause.** History is stored by file. The present file was asked first, and its directory only if that was too young.

**Fix.** `client/history/names.py` walks the directories' own versions from the root down, for `history`, `--at` and restores alike. It follows the present file only if they have no answer, and says so.

**Cost.** Each use lists the versions of every parent, and `history` reads a row of each.

**Test.** `versions/test_by_name.py::test_a_time_gives_the_file_that_had_the_path_and_not_the_past_of_the_one_that_has_it`.
