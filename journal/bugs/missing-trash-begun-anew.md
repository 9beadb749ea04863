# A removal while a trash's disks were missing began a new trash, and the old one never came back

**Found by:** a simulated test, written from a limit of the fix in `bugs/unmounted-disks-cost-all-aliases.md`.

**How it showed:** With the disks back, `trash list` had only what was removed while they were away.

**Cause:** "No holder has it, but seven have lost their disks" was taken for "never made". The new trash outranked the old.

**Fix:** A directory's header says that it has a trash. With that mark the answer is "unavailable": rows stay held, and `unshare`
does not go on without the trash. `revive -r` begins a new one. Restoring a deleted directory keeps its entry in the
trash while its own trash may be missing.

**Weighed in vain:** Holding the rows whenever the servers cannot vouch. They never can again after a real loss, so each new
directory would have needed a `revive`.

**Cost:** Four bytes in the header, and no further save. A trash that only 0.4.0 has used has no mark.

**Test:** `tests/simulation/test_missing_trash.py`.
