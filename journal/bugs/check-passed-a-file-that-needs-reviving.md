# `check` and `repair` exited with 0 for a file that needs reviving

**Found by** an independent tester, and listed as a known issue.

**How it showed.** After seven disks were lost, `get` said that the file was unavailable. `check` and `repair` printed the same advice, but a script saw success.

**Cause.** `Health.is_readable` left that state out, and each caller decided for itself. With `-r`, a trash, lock or change log that could not be read failed the command only if it had under three shares.

**Fix.** `is_readable` covers it, and every row with an error gives exit code 3.

**Test.** `tests/members/test_reviving_trees.py`: `test_check_and_repair_fail_for_a_file_that_needs_reviving`.
