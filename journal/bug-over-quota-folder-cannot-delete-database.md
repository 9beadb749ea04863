# A member over quota could not delete a database in a folder

**Found by:** an independent tester of the synced folder. The fix that made a folder hold a database's lease had caused it.

**How it showed:** After a quota was lowered below the member's use, deleting, shrinking or renaming an SQLite database was refused.

**Cause:** Taking the lease is a save, and is refused once the overdraft is used up.

**Fix:** At first the folder then only checked that nobody had the lease or a log, just before the change. A program on a mount that opened the database
after that check could be parted from its log, and lose commits.

So without the lease it now only deletes a database that is not in WAL mode, where a commit changes the file itself and beats the deletion as any edit does.
Everything else is refused, with the ways out: `tenfold rm`, `mv` and `put`. A save of such a database is refused too, since a journal that is begun meanwhile would be played into it.

**Cost:** Such a member cannot make room by shrinking a database in the folder, or by deleting one in WAL mode there.

**Test:** `tests/sync/test_databases.py`, `test_a_member_whose_quota_was_lowered_far_only_deletes_those_that_have_no_wal` and
`test_a_commit_during_a_rename_is_kept_whatever_the_members_quota`.
