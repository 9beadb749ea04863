# A synced folder makes another program's `open` fail now and then

**Found by:** an independent tester.

**How it showed:** Between one in 700 and one in 7,000 calls of `truncate` on a synced file failed with `EAGAIN`.

**Cause:** The folder takes a lease for a moment to learn whether a file is open, and an `open` with `O_NONBLOCK` does not wait for that.

**Fix:** None yet. inotify could replace it for writes, but tells nothing of a memory map or of a program that opened the file before the start, and the lease keeps those from being replaced.

**Cost:** None.

**Test:** `tests/sync/test_limits.py`, `test_asking_whether_a_file_is_open_fails_no_other_programs_open`, is expected to fail.
