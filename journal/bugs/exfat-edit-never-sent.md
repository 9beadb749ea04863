# On exFAT, an edit that kept the size and time was never sent

**Found by:** an independent tester of the synced folder.

**How it showed:** Neither a running folder nor `--once` saw it.

**Cause:** The disk has no ctime, so the stamp was the same.

**Fix:** A probe finds such disks. There, a file that the watcher names is read again, and each start reads every file.
Windows is treated the same, which was not tried on Windows.

**Cost:** Slower starts there.

**Test:** `tests/sync/test_all_synced.py`, the two tests that use `edit_unseen`.
