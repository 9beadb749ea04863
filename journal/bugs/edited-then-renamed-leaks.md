# A left-out file that was saved and then renamed was sent (K41)

**Found by:** an independent tester of these fixes.

**How it showed:** `sed -i` on `.env` and `mv .env .env.old`, between two passes.

**Cause:** Both its path and its identity had changed.

**Fix:** A new file stays out if its name contains that of a left-out file that has just vanished beside it. That missed a
wholly different name. So a running folder now follows the system's notices of renames, and any folder also knows a left-out
file by hashes of a sample of its first lines. Comments do not count, or a licence would make all sources alike.
Nor does one shared heading, which a tester found to keep an unrelated table out.

With `sync` stopped, a file that got a new inode, a new name and new lines was still sent, until 0.7.0. The disk then shows the same as after
deleting it and writing another. Now every new file stays out if a left-out one has vanished or been replaced since the last run. That costs a question after
`make clean`, and not a secret. One release of a directory answers for all such files in it. Four tests had asserted the guess, and were changed.

A first version also held back a whole folder whose record was lost, and every new file on FAT beside a log that had grown. So a file that is older than the
left-out one is exempt, and on a disk with no time of birth only a vanished name counts. There, a write in place and a replacement look alike.

A copy of a left-out file stays out too. Comparing whole files at their first scan missed one that was still being written, so its first 16 KiB are compared until it is sent. That is done after each scan, which may be the first to see the original. A file that is older than its left-out twin is no copy. One that is changed there before a scan sees it is the member's new file.

A tester of these rules found that the folder's own conflict copy was kept out beside a left-out backup. It is now exempt. And a synced file that had been moved and saved went to the trash while its new version was kept out in another directory. Now any such file holds the deletion up. A copy was also still sent if its original changed before the next scan, so it is compared with the original's last marks too.

A copy out of a left-out directory is still sent. See `copy-of-a-left-out-directory-is-sent.md`. `tests/sync/test_limits.py` has the tests.

**Cost:** Such a file may need `--release`. The first 16 KiB of each left-out file are read at a start, and when it changes.

**Test:** `tests/sync/test_staying_out.py`, `test_a_file_that_is_saved_and_then_given_a_longer_name_stays_out` and the two on `any_name`.
