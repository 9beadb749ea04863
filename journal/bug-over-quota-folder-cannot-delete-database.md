# A member over quota could not delete a database in a folder

**Found by:** an independent tester of the synced folder. The fix that made a folder hold a database's lease had caused it.

**How it showed:** After a quota was lowered below the member's use, deleting, shrinking or renaming an SQLite database was refused.

**Cause:** Taking the lease is a save, and is refused once the overdraft is used up.

**Fix:** The folder then only checks that nobody has the lease or a log, just before the change and after any upload.
Refusing protected nobody, since the member's other ways to make room, `tenfold rm` and `tenfold put`, check nothing.

**Cost:** For such a member, a program on a mount that opens the database between that check and the change is not kept waiting, and can be parted from its log.

**Test:** `tests/sync/test_databases.py`, `test_a_member_whose_quota_was_lowered_far_can_delete_shrink_and_rename_them`.
`test_a_commit_during_a_rename_is_kept_whatever_the_members_quota` shows the cost, and is expected to fail far over quota.
