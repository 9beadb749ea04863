# `usage` told a revoked member that the servers were unavailable

**Found by** an independent tester of the operator's tools.

**How it showed.** It exited with 3, which invites a retry, where other commands exit with 4.

**Cause.** A refusal counted as silence, both in asking for the quota and in adding up what is stored.

**Fix.** If too few answer, and four say that the device is not admitted, it is refused.

**Test.** The two tests of revoked members in `tests/operations/test_cooperative.py`
