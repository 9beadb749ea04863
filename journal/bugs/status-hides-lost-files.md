# `status` called lost files short of a share

**Found by** an independent tester of growing grids.

**How it showed.** Sixty files had two shares. `status` and `doctor` exited 0.

**Cause.** The estimate takes holders that lack many files to lack different ones.

**Fix.** Each server reports for how many files its repair finds fewer than three shares, and the reports take the
fourth highest count of a group. My first rule looked only at the listed copies, and missed those that are listed and
incomplete.

**Cost.** Lost files show after repair has failed twice, and only on upgraded servers.

**Test.** `tests/operations/test_verdicts.py`
