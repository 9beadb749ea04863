# Idle databases in a folder, and its own damaged one

**Found by:** independent testers.

**How it showed:** A database was replaced under a read-only connection. An empty journal brought a deleted directory back. A flipped bit in the record was called "locked", gave a traceback, or passed.

**Cause:** No lock is held between queries. A journal is known only by its database. An open cursor kept the record locked, and rows had no checksum.

**Fix:** A write lease tells of readers. Spent side files go with their database's name. Rows have a checksum, and the cursor is closed.

**Cost:** An open connection holds up the fetch.

**Test:** `tests/sync/test_idle_databases.py`.
