# A restored device dropped the original's confirmed edits

**Found by** an independent tester of the protocol, on real processes with no fault.

**How it showed.** A device folder was restored from a backup. Its program began an edit, read the file, and made another
edit. Every call succeeded, and the edits that the original had saved since the backup were gone.

**Cause.** The read raised the device's floor to the original's version. The saver compared only numbers, so it signed
that floor as `saved` into a version that was built on the copy's own twin of it. Holders took that for descent.

**Fix.** An attempt carries the versions that its base is known to descend from (`saving.descends_from`). If the floor is
anything else, the attempt counts as overtaken and claims again. Holders also refuse a header that follows its `saved`
version directly but has another parent. That stops the simplest form from a 0.4.0 device, but not a longer run of
unconfirmed edits: nothing in such a header shows the break.

**Cost.** A save that a read has shown to be overtaken is not sent. None otherwise.

**Test.** `tests/simulation/test_descent.py`.
