# Open files and synced folders lost their place at a removal

**Found by** independent testers of the connectors and of the system's limits, on real processes.

**Seen.** After someone else was removed:

- On a mount, renaming an open file put half of it in place, appends to a replaced file landed in its successor, and `tail -f` showed nothing more. A file that another device had renamed failed every write.
- A folder that had been off took each rename for a deletion and a new file. After 17 removals it said "no longer shared with you", and an idle mount gave `ESTALE`.

**Cause.** A mount saved to the copy in a second, partial way, and went on reading the original. It looked for the copy only under the old name. A folder knew a file by its index, and a directory by the last 16 keys in its header.

**Fix.** A copy keeps its original's version, so a mount and a folder only swap the key. Both find it by its lasting id, which a folder's record keeps, also for what is skipped. If the old name does not have it, a mount reads that directory, and then the share.

**Cost.** A table in the folder's record, which 0.8.0 ignores. One walk of the share for an open file that was moved to another directory or deleted for good.

**Left.** A lock does not pass to fresh keys. A folder that 0.8.0 last synced still has the limit of 16.

**Tests.** `sharing/test_mounts.py`, `sharing/test_many_removals.py` and `sync/test_moves_and_unsharing.py`.
