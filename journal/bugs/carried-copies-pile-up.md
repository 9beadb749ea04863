# Carried copies of a busy file piled up

**Found by** an independent tester of the fix for
[putting-disks-back-loses-new-files](putting-disks-back-loses-new-files.md), which caused it.

**How it showed.** The tester's script appended to one large file, and watched the key folder.

**Cause.** A copy whose version was replaced meanwhile was left unfinished and uncounted, and older ones were removed
only after a success.

**Fix.** An unfinished copy is removed at once, a large version is pinned while it is copied, and an older copy gives up
its room if need be. The copying rests four times as long as it works.

**Cost.** The copy of a large, busy file lags further, until the server is stopped.

**Test.** `tests/simulation/test_carried_shares.py`
