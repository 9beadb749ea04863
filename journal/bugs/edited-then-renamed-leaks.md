# A left-out file that was saved and then renamed was sent

**Found by:** an independent tester of these fixes.

**How it showed:** `sed -i` on `.env` and `mv .env .env.old`, between two passes.

**Cause:** Both its path and its identity had changed.

**Fix:** A new file stays out if its name contains that of a left-out file that has just vanished beside it. That missed a
wholly different name. So a running folder now follows the system's notices of renames, and any folder also knows a left-out
file by hashes of a sample of its first lines. Comments do not count, or a licence would make all sources alike.
Nor does one shared heading, which a tester found to keep an unrelated table out.

With `sync` stopped, a file that got a new inode, a new name and new lines was still sent, until 0.7.0. The disk then shows the same as after
deleting it and writing another. Now every new file around it stays out if a left-out one has vanished since the last run. That costs a question after
`make clean`, and not a secret. Two tests had asserted the guess, and were changed. It is still sent if its old name is in use again, which looks like any edit beside a new file.
A copy that the member makes is still synced: nothing is guessed there. `tests/sync/test_limits.py` has the tests.

**Cost:** Such a file may need `--release`. The first 16 KiB of each left-out file are read at a start, and when it changes.

**Test:** `tests/sync/test_staying_out.py`, `test_a_file_that_is_saved_and_then_given_a_longer_name_stays_out` and the two on `any_name`.
