# A member over quota could not delete a database in a folder

**Found by:** an independent tester of the synced folder. The fix that made a folder hold a database's lease had caused it.

**How it showed:** After a quota was lowered below the member's use, deleting, shrinking or renaming an SQLite database was refused.

**Cause:** Taking the lease is a save, and is refused once the overdraft is used up.

**Fix:** At first the folder then only checked that nobody had the lease or a log, just before the change. A program on a mount that opened the database
after that check could be parted from its log, and lose commits.

So without the lease it now only deletes a database. A save or a rename is refused, with the ways out: `tenfold put` and `mv`. A journal that is begun during a save would be played into it.

**Failed attempt:** Deleting one in WAL mode was refused too. An independent tester of the synced folder then deleted 256 small ones at a quota that was merely full. Their own leases, which stay
while they are in the trash, used the overdraft up, and the last 48 to 130 were refused for good. A lease cannot go before its file, which may be restored. So that refusal was taken back.

**Still open:** A program on a mount that opens a WAL database between such a member's check and their deletion loses its commit with the database. In other modes a commit changes the file, and beats the deletion.

**Cost:** Such a member cannot make room by shrinking a database in the folder.

**Test:** `tests/sync/test_databases.py`, `test_a_member_whose_quota_was_lowered_far_only_deletes_them` and
`test_a_commit_during_a_rename_is_kept_whatever_the_members_quota`. `test_so_is_one_during_a_deletion_far_over_quota` is expected to fail.

**Since 0.6.0** a folder takes no lease, and what was open here is closed: see [databases-have-sides.md](../databases-have-sides.md).
