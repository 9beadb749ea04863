# An edit in a synced folder overwrote the file's other hard links

**Found by:** an independent tester of the clients.

**How it showed:** A mount made a snapshot with `cp -al`. An edit of the original in a synced folder changed the snapshot too.

**Cause:** The folder shows the names as separate files, but saved to the one file behind them.

**Fix:** If the directory has another name of the file, the edited name gets a new file, in one conditional edit. A name
outside the directory still gets the edit, since `ln` is also how one file is shared between directories.

**Cost:** That save sends the whole file, and the old caps stay with the other names.

**Test:** `tests/sync/test_hard_links.py`.
