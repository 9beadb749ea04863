# An editor's save overwrites a change that has reached the folder since it opened the file

**Found by:** a review of the known limits.

**How it showed:** No conflict is made, and only history has the colleague's version.

**Cause:** The folder sees the fetch, and later a write. What the editor had in memory is nowhere on the disk.

**Fix:** None. Take two histories: the editor reloads the change and the member removes it on purpose, or an indexer reads the change and the editor never does. Both make the same calls on the file and leave the same bytes, and only the second needs a conflict. Access times were considered, and not built: they miss the second, and would make a conflict of every `cp` or `>` over a fetched file. Keeping both always would make a conflict of each first edit after a colleague's.

**Cost:** None.

**Test:** `tests/sync/test_limits.py`, `test_an_editor_that_has_an_old_version_open_overwrites_no_colleagues_change`, is expected to fail.
