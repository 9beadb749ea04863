# A fast clock's save kept its future date if its holders crashed just after it

**Found** by an independent tester of the core, on real processes. `--at` silently gave the version before, and a restore trashed what had existed.

**Cause.** After a replay no holder has seen the save. Their bounds cast doubt only on a time that was too early.

**Fix.** Such a save is dated to the holders' restart, with a warning. An earlier time gives the version before, also with a warning, since nothing bounds the save from below.

**Test:** `tests/versions/test_dates_after_outages.py::test_a_fast_clocks_save_just_before_a_crash_is_dated_no_later_than_the_restart`.
