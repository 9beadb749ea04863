# `leave` returned after a reboot, with nothing copied

**Found by** an independent tester of the operator's tools.

**How it showed.** Eight leavers were rebooted four at a time. `leave` returned on all, `status` showed them as `left`,
and the file kept two shares.

**Cause.** As in [leave_before_shares_move](leave_before_shares_move.md).

**Fix.** The same. `left` in `tenfold status` now follows the same count, for retired servers too.

**Cost.** The same.

**Test.** `tests/repair/test_leaving.py`
