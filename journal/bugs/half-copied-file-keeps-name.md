# A slow copy into a moved or restored folder left half a file under its name

**Found by:** an independent tester of the synced folder.

**How it showed:** `rsync -a` was slow, so its scratch file was sent as it stood. The finished file had an old time, passed for a
restore's, and became a conflict copy. A restore also left scratch files on every device.

**Cause:** Any old time counted in the ten minutes after a copy was noticed, also for a file that this process had added itself.

**Fix:** Those no longer count, and rsync's scratch file is not sent while it is open.

**Cost:** A new hidden file with such a name waits until it is closed.

**Test:** `tests/sync/test_undoing.py`, the two on a slow copy.
