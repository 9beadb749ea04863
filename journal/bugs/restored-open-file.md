# Saves to a file that was removed on a mount were dropped

An independent tester of the connectors found it. After `rm` and `trash restore`, SQLite's commits succeeded and were
never sent.

**Cause.** The mount took every removed file for out of everyone's reach.

**Fix.** Saves are skipped only if the file's row is held for deletion, or the file has become a pointer.

**Cost.** A program that writes to a removed file now sends those writes to the trash.

**Test.** `tests/mount/test_open_files.py`.
