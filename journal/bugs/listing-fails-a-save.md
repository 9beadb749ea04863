# A colleague's `ls` made a new file's second save fail

An independent tester of the connectors found it. About 2% of new files got `ESTALE` at `close`.

**Cause.** A device that lists a new name makes the file too. Its tag in the first version made the creator's save look
as if it held another's edit.

**Fix.** Such a version is compared with what was sent, if it has the same size and at most 64 MiB. The test forces an
inexact save, since the race is rare; the tester's script then saved 525 files of 525.

**Cost.** A save that cannot be told from another device's is read back.

**Test.** `tests/mount/test_locked_content.py`.
