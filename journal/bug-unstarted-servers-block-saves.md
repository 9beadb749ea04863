# Servers that were admitted and never started counted as down for saves

**Found by** a review of [the rule for saves above ten servers](bug-one_liar_two_grids.md), which caused it.

**How it showed.** A grid of ten admitted two servers, and one was started. When three of the eleven then stopped, no file could be saved. With five admitted and one started, two were enough.

**Cause.** A council is handed over only if the new one has as many servers to spare as the old one, or three. That was measured against a majority, which is what a change of view needs.
A save needs more since that rule: nine of 12, or ten of 13.

**Fix.** The spare servers are measured against what a save needs (`quorum.save_size`). Until enough newcomers run, the old council stays, and those that do run take their slots under it.
A hand-over that shuts out a retired or revoked key cannot wait, and from then on every admitted server counts.

**Test.** `tests/simulation/test_absent_newcomers.py`: `test_any_three_can_be_down_while_admitted_ones_have_never_run`.
