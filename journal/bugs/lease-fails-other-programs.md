# A synced folder makes another program's `open` fail now and then

**Found by:** an independent tester.

**How it showed:** Between one in 700 and one in 7,000 calls of `truncate` on a synced file failed with `EAGAIN`.

**Cause:** The folder takes a lease for a moment to learn whether a file is open, and an `open` with `O_NONBLOCK` does not wait for that.

**Fix:** For a file that was written in the last moments, a running folder goes by inotify's last notice, and takes no lease to scan or send it. That was when leases and programs met. A tester found that a second program's close then made a mapped file pass for settled, so that later writes were missed. A notice now never settles a file.

A lease remains for a file that has been quiet, for `--once`, and around replacing a file. Nothing else tells of a memory map, of another user's program, or of one that opened the file before the start: inotify merges equal notices, so opens cannot be counted. Without the lease those files would be replaced under their writers.

**Cost:** If one program closes a file that another is writing, it is sent without the wait of 2 s. A truncation by name delays it by 0.5 s.

**Test:** `tests/sync/test_watching.py`, `test_a_file_that_a_program_is_at_work_on_gets_no_lease`. In `test_limits.py`, `test_asking_whether_a_file_is_open_fails_no_other_programs_open` is expected to fail.
