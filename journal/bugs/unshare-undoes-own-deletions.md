# `unshare` brought back files whose deletion had not been sent

**Found by:** an independent tester of these fixes.

**How it showed:** `rm -r salaries` in a running folder, and `unshare` 5 s later. The new 30 s wait had made this
likely.

**Cause:** Each file had a new identity, which counted as an edit and beat the deletion.

**Fix:** Such a file is fetched and compared with what was deleted, whose digest the notice of the deletion now keeps.

**Cost:** It is downloaded once more. A colleague who makes the file anew with the very same content does not beat the
deletion.

**Test:** `tests/sync/test_copies.py`, `test_deletions_that_had_not_been_sent_outlast_an_unshare`.
