# A directory's rename kept a new file out

**Found by:** an independent tester of the synced folder.

**How it showed:** After `proj` was renamed, an unsent `app_test.go` beside the left-out `app` was never sent.

**Cause:** `Likeness`, which an earlier fix added, looked for `app` under the directory's old name, and so took it to
have vanished.

**Fix:** It looks in the directory where that is now.

**Cost:** None.

**Test:** `tests/sync/test_staying_out.py`,
`test_a_new_file_beside_a_left_out_one_is_sent_after_their_directory_is_renamed`.
