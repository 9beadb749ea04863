# A folder's status said more, or less, than it knew

**Found by:** independent testers of release 0.4.0.

**How it showed:** It said "all synced" while edits by `put` were missing, of a stopped folder with unsent changes, and
after a write through a new hard link. A linked share failed every pass. The conflict copy of a file that `!keep.tmp`
lets in was left out.

**Cause:** The words did not depend on the sweep's age or on the disk. A link counted as a failure. A conflict name no
longer matched the line.

**Fix:** The status says since when changes may be missing, and compares a checksum of the folder's names and stamps
with the last scan's. A link is a warning unless something waits behind it. A conflict copy is let in if its original
is.

**Cost:** `--status` walks the folder.

**Test:** `tests/sync/test_all_synced.py`.
