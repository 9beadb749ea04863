# The ballast held no room on a disk that compresses

Found by an independent tester of volunteers' mishaps.

**How it showed.** On a full btrfs disk, deleting three quarters of the files freed nothing.

**Cause.** The ballast was zeros.

**Fix.** It is noise, and an old one of zeros is written again at the start.

**Test.** `tests/store/test_shared_disks.py`: `test_the_ballast_holds_its_room_on_a_disk_that_compresses`. The simulator's rot
still passes over the ballast, which it did because that was zeros.
