# An ordinary pin did not outlast an orderly restart

Found by an independent tester of disks.

**How it showed.** A snapshot could not be read after the servers had restarted and the file was overwritten.

**Cause.** A pin of under a minute was kept only in memory.

**Fix.** Closing writes the rows of all pinned files. A kill still loses a short pin until the device renews it, within ten
seconds; the read then fails, and is never wrong.

**Test.** `tests/store/test_shared_disks.py`: `test_a_short_pin_outlasts_an_orderly_restart`.
