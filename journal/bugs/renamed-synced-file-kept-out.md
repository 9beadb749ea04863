# Deleting a left-out file kept unrelated ones out

**Found by:** an independent tester of the synced folder.

**How it showed:** After a left-out `log` was deleted, a new `blog.md` was kept out, and so was a synced file renamed to
`catalog.txt`.

**Cause:** `Likeness`, which an earlier fix added, took any part of a name for a likeness, and did not ask whether the
file was synced.

**Fix:** What has a synced identity is like nothing. A name that is a plain word must appear as a whole word. Other
names match anywhere, so `.envbak` stays out.

**Cost:** While anything is left out, each scan collects the synced identities; this was not timed. A left-out `keys`
that is saved by renaming and then named `keysold`, both between two scans, is sent.

**Test:** `tests/sync/test_staying_out.py`, `test_an_unrelated_file_is_not_taken_for_a_left_out_one_that_was_deleted`
and `test_a_longer_name_needs_no_dot`.
