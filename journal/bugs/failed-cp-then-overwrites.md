# After a `cp -r` had failed, the same command later overwrote files in another directory

**Found by:** an independent tester of the fixes to names.

**How it showed:** A copy to a disk that was not plugged in failed. With the disk in, it went into `backup` itself, and not `backup/docs`.

**Cause:** The note from `bugs/repeated-cp-nests.md` was written before the target was made, and knew it only by its path.

**Fix:** It is written once the directory is made, and names that directory: by its index, or by its inode and time of birth.

**Test:** `tests/members/test_repeated_copies.py`, with another directory.
