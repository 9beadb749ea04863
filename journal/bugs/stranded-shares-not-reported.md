# `status` did not warn of stranded shares when all ten disks were missing

**Found by** an independent tester of the fix for
[putting-disks-back-loses-new-files](putting-disks-back-loses-new-files.md), which missed it.

**How it showed.** More was saved than could be carried over, every report said that all was well, and putting the disks
back took the new files away.

**Cause.** The warning was an addition to the one about old files, of which no server knew any.

**Fix.** It is given by itself too, as a note.

**Cost.** None.

**Test.** `tests/simulation/test_carried_shares.py`
