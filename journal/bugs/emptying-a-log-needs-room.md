# Emptying a log to make room is refused if it was once synced empty

**Found by:** an independent tester of the synced folder. The fixes for slow restores had caused it.

**How it shows:** A member empties a 12 MB log in a quota of 20 MB. The save is refused as one that may be a backup's. Deleting the log, or `tenfold put`, works.

**Cause:** A restore with new times may bring any content that the path has had, also none. So the replaced version is first copied to the trash, which needs room.

**Still open:** Letting the save through would bring back the worse bug, in which such a restore destroys the newer version. Putting the file itself
in the trash needs no room, but was rejected: those who have its cap would stop seeing its edits.

**Test:** `tests/sync/test_undoing.py`, `test_a_log_that_was_once_empty_can_be_emptied_to_make_room`, expected to fail.
