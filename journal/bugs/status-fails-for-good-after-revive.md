# After a complete `revive`, `status` went on failing over a change log

**Found by:** an independent tester of the operator's tools.

**How it showed:** `status` counted one unreadable file, which `check -r` did not show and `revive -r` did not mend.

**Cause:** The walk left out leases and change logs, because a running mount or synced folder makes them anew. None may be running.

**Fix:** The walk includes them. A change log is begun empty, and a lease with an unknown holder, as the mount does it.

**Cost:** `check -r` and `revive -r` ask for one more file beside each.

**Test:** `tests/members/test_reviving_trees.py`, `test_leases_and_change_logs_are_checked_and_revived`.
