# On exFAT, renaming a left-out directory sent it

**Found by:** an independent tester of the synced folder.

**How it showed:** A file was added to `private/`, which was then renamed and uploaded.

**Cause:** With no time of birth, each write changes an identity. A remount or a copy changes all of them.

**Fix:** There, when something left out has vanished, a new thing with its inode, time or name stays out, and so does a
new directory beside it.

**Cost:** Something unrelated may need `--release`.

**Test:** `tests/sync/test_staying_out.py`,
`test_what_is_written_to_and_renamed_stays_out_where_identities_do_not_last`.
