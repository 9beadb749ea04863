# A left-out file that was saved and then renamed was sent

**Found by:** an independent tester of these fixes.

**How it showed:** `sed -i` on `.env` and `mv .env .env.old`, between two passes.

**Cause:** Both its path and its identity had changed.

**Fix:** A new file stays out if its name contains that of a left-out file that has just vanished beside it. One that
gets a wholly different name still counts as a copy, and is sent.

**Cost:** Such a file may need `--release`.

**Test:** `tests/sync/test_staying_out.py`, `test_a_file_that_is_saved_and_then_given_a_longer_name_stays_out`.
