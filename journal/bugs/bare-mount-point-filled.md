# A bare mount point was filled if anything lay in it

**Found by:** an independent tester of the synced folder.

**How it showed:** With the disk unmounted and a marker under it, everything was fetched onto the system disk.

**Cause:** Only a wholly empty folder counted as missing.

**Fix:** The device's mark holds the folder's identity. Without `.tenfold-sync`, only that very directory is synced
again.

**Cost:** A folder that is restored without `.tenfold-sync` needs that directory made, as the message says.

**Test:** `tests/sync/test_copies.py`, `test_a_bare_mount_point_is_not_filled_even_if_something_lies_in_it`.
