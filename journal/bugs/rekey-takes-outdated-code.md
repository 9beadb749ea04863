# `rekey` took an outdated code when only lagging servers answered

**Found by:** an independent tester, as a lead.

**How it showed:** The device's working key was replaced.

**Cause:** Only the servers were asked.

**Fix:** The code is refused if the device's own roster is newer than theirs, and lists another key.

**Cost:** None.

**Test:** `tests/operations/test_outdated_codes.py`, which stands in for the lagging servers. It was not run with real ones.
