# On exFAT, a move into a left-out directory deleted the file

**Found by:** an independent tester of these fixes.

**How it showed:** Every time, through FUSE.

**Cause:** The search went by the inode numbers in listings, which that disk does not give.

**Fix:** It checks one in each directory, and otherwise asks about each name.

**Cost:** A slower search there.

**Test:** `tests/sync/test_emptying.py`, `test_a_move_is_found_on_a_disk_whose_listings_have_no_inode_numbers`.
