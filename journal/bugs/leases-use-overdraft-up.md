# At a full quota, renaming many databases ends in refusals

**Found by:** an independent tester of the synced folder. [An earlier fix](over-quota-folder-cannot-delete-database.md) had caused it.

**How it showed:** At a quota that was merely full, a member moved 256 small SQLite databases one by one. The last 86 were refused as "too far over quota", and so was the `VACUUM` of another that would have made room.

**Cause:** A database's first lease is a new file, which counts for about 6 kB and stays as long as the database does. About 170 use the 1 MiB overdraft up. Deletions take leases too.
A lease cannot be deleted after use, since its key follows from the database's, and a deleted key is never written again.

**Failed attempt:** A database that is not in WAL mode was renamed without its lease. A program on a mount that began a transaction just then, and was killed, left its journal under the old name.
The renamed database had rows that were never committed. That is worse than a refusal, so the earlier fix is not undone either.

**Still open.** Nothing is lost, and the status says why it waits. Making room ends it: in the tester's case, deleting a 3 MB file in the folder did. `tenfold mv` and `put` work meanwhile.

**Test:** `tests/sync/test_databases.py`. `test_any_number_of_them_are_renamed_at_a_full_quota` is expected to fail, and the next shows the way out.
`test_one_with_a_journal_is_not_renamed_without_its_lease_either` fails with the attempt.
