# One liar could date the oldest kept version at will

**Found** by an independent tester of history, on real processes. `--at` yesterday gave content from 40 days before, and a restore trashed the files.

**Cause.** Our fix for fast clocks. A holder says that the next version's signed time was ahead, and readers took the median of however few listed the version. A liar alone listed an expired one, which its successor names, as just replaced.

**Fix.** That word counts only if four give it, as for every other date that overrules a signed time. Fewer can still cause a warning.

**Test:** `tests/versions/test_dates_after_outages.py::test_liars_that_list_an_expired_version_do_not_postdate_the_next`.
