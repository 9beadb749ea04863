# A database with steady commits was never sent

**Found by:** an independent tester of the synced folder.

**How it showed:** Of 198 commits to 100 MB in a minute, none arrived.

**Cause:** A save needed a pause as long as the scan and the reading together.

**Fix:** After one such failure it is sent from a copy that was taken between two commits, with no lock (`disk/busy_databases.py`).

**Cost:** Room for the copy. Commits must still leave a pause as long as that local copy takes, and each is still hashed.

**Test:** `tests/sync/test_idle_databases.py`, the last test.
