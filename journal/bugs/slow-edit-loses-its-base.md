# An edit that took over five seconds to prepare always failed beside a rival

Found by an independent tester of the core.

**How it showed.** "only 0 of the 3 shares needed could be fetched", with ten servers well.

**Cause.** The rival superseded its base, and servers dropped that. It passed for an outage, so the next claim asked for no longer
turn.

**Fix.** The first slow attempt whose base cannot be fetched from servers that answer counts as overtaken.

**Tried or weighed in vain.** The first try looked for `GoneError`, which only a base that no server was asked for gives.

**Test.** `tests/simulation/test_own_outcomes.py`: `test_a_slow_edit_whose_base_a_rival_has_superseded_runs_again`.
