# A leaver's disk made another server leave

**Found by** an independent tester of volunteers' mishaps.

**How it showed.** The second server found the mark for leaving on the first one's disk.

**Cause.** As in [disk-of-another-cooperative](disk-of-another-cooperative.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `tests/operations/test_mishaps.py`
