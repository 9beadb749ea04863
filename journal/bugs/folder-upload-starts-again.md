# A synced folder's interrupted upload of a new file started again

**Found by:** an audit of the manual.

**How it showed:** After a kill or an outage, all of a large new file was sent again, though a repeated upload is promised to
send only what had not arrived.

**Cause:** Each attempt drew a new key.

**Fix:** A file of over 4 MiB takes the ticket that `put` uses. The folder's last checks still come before it gets its name.

**Cost:** The repeat reads the file once more, to compare it.

**Test:** `tests/sync/test_large_uploads.py`.
