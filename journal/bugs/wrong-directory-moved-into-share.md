# A pending move took whatever had the old name

**Found by:** an independent tester of the synced folder.

**How it showed:** A laptop moved `drafts` into a shared directory while offline. A new, private `drafts` was moved
there instead.

**Cause:** A move asked only for something of the same kind at its source.

**Fix:** It must be the recorded thing. A local file with a new identity counts, as editors save that way, unless the
old one lives on under another name. A directory that is renamed and made anew between two scans is still one directory
on the grid, as the manual says.

**Cost:** A move that was pending across an `unshare`, or across a save by renaming on the grid, ends as two copies.

**Test:** `tests/sync/test_pending_moves.py`, the first two tests.
