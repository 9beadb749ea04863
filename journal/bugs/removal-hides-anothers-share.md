# Removing one person hid the share from another

**Found by:** an independent check of sharing, and then by reading the other callers.

**How it showed:** Ann read her grant, and Bob's removal closed the old cap before she had tried it. `share list` left
her share out. If it was new to her, it was noted as known and never got an alias. The owner's other device erred
likewise with the list of people: `share forget` took the share for ended, and left the person a key that worked.

**Cause:** `living_cap` believed "deleted" of a cap from an outdated record. It also tried the old cap twice, and missed
the next one if the file was closed in between.

**Fix:** It tries each cap once, in order. A fresh key is in the list and the grants before the old file is closed, so it
believes "deleted" only if the record, read again, has no other caps. Only a share that got an alias is noted as known.

**Cost:** For a share that has ended, one more read of the record at each listing.

**Test:** `tests/sharing/test_overtaken_grants.py`.
