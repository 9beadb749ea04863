# `--gone` did not bring back a grid that had lost seven servers

**Found by** an independent tester of the operator's tools.

**How it showed.** Seven of twelve died and were revoked, as the handbook and `doctor` said. Every file stayed
unavailable, and both `status` and `doctor` exited 0.

**Cause.** A poll of twelve needs six answers, and a revoked key never counts. The reports left revoked servers out of
those awaited.

**Fix.** The reports now name such servers, say that `--gone` is not enough, and point to `coop recall`. The handbook
gives the true condition: at most six lost. I considered counting revoked keys toward a poll once all others have
answered, and it cannot be right: any seven of 11 to 13 can publish a view and go on saving while the rest are cut off.
The survivors would see exactly the same, and serve the old version.

**Cost.** The old promise for seven or more lost is withdrawn. Their keys must run once more.

**Test.** `tests/operations/test_verdicts.py`. The limit itself is an expected failure in `tests/simulation/test_server_limits.py`.
