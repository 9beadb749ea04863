# What may be on missing disks passed for absent

**Found by** reading the suppressed errors of `client/directory/` and `client/history/`.

**Cause.** `UnvouchedError` is a `NotFoundError`. So a removed hard link was called lost, a new file empty and history erased, and the search for rings skipped a directory.
In `legacy/`, a replaced file's conflicts were freed if its heir was missing.

**Fix.** `presence` has the answer `UNKNOWN`, and those places say "unavailable".

**On purpose,** these still count as absent: a lock, a change log, and a list of strays, which are hardly ever made; and the file or pointer that a rename replaces, so that a lost file's name can be used again.
`hints/` only decides where to look first, and a sweep makes up for it.

**Tests.** `members/test_unvouched.py`.
