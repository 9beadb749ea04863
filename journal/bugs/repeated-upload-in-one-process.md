# A large upload that was repeated in one process was not resumed

Found by an independent tester of saving.

**How it showed.** Each try staged all its parts again, until the abandoned ones blocked it.

**Cause.** Servers handed an upload over only if its connection had closed.

**Fix.** They also hand one over to a higher version on the same connection, since a process makes one upload of a file at a time.

**Test.** `tests/simulation/test_repeated_uploads.py`.
