# A version that had inherited rotten blobs counted as whole

**Found** by `tests/versions/test_old_files.py`, once lists had packs of their own. A server said that it was up, and could not read a version.

**Cause.** A check went from the oldest version to the newest. When it dropped one, those before it took over its blobs, and had been checked already.

**Fix.** It goes from the newest, and reads all that is left after a drop.

**Test:** `tests/versions/test_rot.py::test_a_version_that_takes_over_from_a_lost_one_is_checked_again`.
