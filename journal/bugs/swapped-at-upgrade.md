# Disks that were swapped at the upgrade were refused by their owners

**Found by** an independent tester of the fix for [disk-of-another-cooperative](disk-of-another-cooperative.md),
which caused it.

**How it showed.** Two servers first started the new release on each other's disks. Once that was put right, each
refused its own.

**Cause.** A folder with no owner went to whoever opened it.

**Fix.** A server notes itself only in an empty folder, or in the one that its key folder shows for its last run. At first that
let a second start on the wrong disk take it. So any other folder is marked as having no known owner.

**Cost.** Such a folder is never refused to anyone, as in 0.4.0.

**Test.** `tests/frozen/test_swapped_at_upgrade.py`
