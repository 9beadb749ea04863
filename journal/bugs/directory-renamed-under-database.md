# A colleague's rename of a directory broke a transaction

**Found by:** an independent tester of the synced folder.

**How it showed:** `COMMIT` failed with a disk I/O error.

**Cause:** Only a file's own rename looked for SQLite's locks.

**Fix:** All three steps that rename use one check, which looks at every file under a directory.

**Cost:** Such a rename opens each of those files, and waits for a program that keeps a WAL database open.

**Test:** `tests/sync/test_files_in_use.py`, `test_a_directory_is_not_renamed_under_a_transaction`.
