# A folder sent and deleted what the directory's list already left out

**Found by:** an independent tester of the synced folder.

**How it showed:** A colleague listed `.env`. A folder that started later uploaded its own.

**Cause:** A synced file is taken to be unchanged until checked, and so was the list. A failed fetch of it also let
everything go.

**Fix:** A pass that would send or delete first asks the grid for the lists. While one is coming everything waits, and
while one cannot be had, new files and deletions do.

**Cost:** One more round trip before each batch of saves.

**Test:** `tests/sync/test_staying_out.py`, the first four tests.
