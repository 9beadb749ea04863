# A move to where nothing is sent deleted the file everywhere

**Found by:** an independent tester of the synced folder.

**How it showed:** It was edited there by renaming, or the place had a temporary or unusable name, or the list was
broken.

**Cause:** The search knew only the identity, entered only some skipped directories, and gave up at 100,000 names or an
error.

**Fix:** It enters all of them but the desktop's trash, with no limit, and remembers where it found each thing. A
directory that cannot be listed and has just changed is taken to hold what is nowhere else.

**Cost:** A deletion makes the next scan walk all left-out directories.

**Test:** `tests/sync/test_emptying.py`, `test_what_is_moved_to_where_nothing_is_sent_is_not_deleted` and the two after
it.
