# `publish` and `take-over` stopped all saves without `--force`

**Found by** an independent tester of the operator's tools.

**How it showed.** With three of ten servers down, `publish` sent a roster that shut a fourth out. `take-over --stolen` brought back a roster of twelve of which four had left.

**Cause.** `publish` asked who was up by the new roster alone, so a server that it shut out seemed to be down already. `take-over` counted every server whose own key was listed.

**Fix.** Both count only servers that have answered to their keys under the new roster, by `protocol/membership/prospects.py`. `publish` judges the present by the roster in force. It also refuses to leave fewer than four of a group's running holders.

**Cost.** `publish` first brings its copy of the present roster up to date.

**A second tester** found that servers which had left, and still ran, were counted on to hold shares. They no longer are.

**Test.** `tests/operations/test_rosters.py::test_so_is_a_roster_that_shuts_out_the_seventh_running_server`, `tests/keepers/test_handover.py`
