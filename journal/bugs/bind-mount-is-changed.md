# A colleague could change a directory behind a bind mount

**Found by:** an independent tester of the synced folder.

**How it showed:** Renames, removals of links and directories, and new directories were all applied there.

**Cause:** Only two steps checked for a mount.

**Fix:** `Steps.run` checks for every step that changes the folder.

**Cost:** None.

**Test:** `tests/sync/test_mounts.py`, `test_nothing_behind_a_bind_mount_is_changed_for_a_colleague`.
