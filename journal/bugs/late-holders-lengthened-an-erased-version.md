# Holders that caught up within minutes made an erased version seem to have lasted longer

**Found** by an independent tester of the servers' core. `--at` three seconds after a save that had since been erased gave the version before it, with no doubt.

**Cause.** A holder that gets the next version within five minutes counts as having seen it, but gave the time of its own catching up.

**Fix.** It gives the next version's signed time. A false time can only make an error of an answer, by five minutes at most.

**Test:** `test_holders_that_catch_up_within_minutes_do_not_lengthen_an_erased_versions_life` in `tests/versions/test_late_holders.py`.
