# A leaver of 0.8.0 waited for a hold that upgraded servers would not take

**Found** by an independent tester of upgrades, before release. `leave` would have waited for up to eight days.

**Cause.** It had slept through a midnight, and by its own rules owed the old version for that. Its successor counted the votes against, and never adopted it.

**Fix.** The successor reports outlived midnights as taken, once it has the later version whole. The first fix left out versions that history keeps too, as a second tester showed. Putting the rule behind a feature would have left the wrong answers in place until every server had upgraded.

**Test:** `test_a_former_holder_of_release_0_8_0_is_not_kept_waiting_with_outlived_midnights` in `tests/versions/test_late_holders.py`.
