# A lock covered another file than the one that was written

An independent tester of the connectors found it. After a save by renaming, two devices held an exclusive lock on one
ledger.

**Cause.** The lease was the old file's, and taking the lock moved the view to the new file.

**Fix.** A lease belongs to one file's index. A lock on a replaced file, and an append under a lock to one, fail with
`ESTALE`.

**Cost.** Such a program has to open the file again.

**Test.** `tests/mount/test_locked_content.py`.
