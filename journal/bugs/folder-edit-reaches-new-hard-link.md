# An edit in a synced folder overwrote a hard link that had just been made

**Found by:** an independent tester of the clients.

**How it showed:** A colleague ran `cp -al` on a mount. An edit in a folder, before its sweep had found that, changed the snapshot too.

**Cause:** The folder looked for the file's other names only in its remembered listings.

**Fix:** The last check before a save reads the entry anyway. If that has a register with several names, in a version that the folder has not seen,
all directories are read again and the step is planned anew. A link that comes after that check is concurrent with the save, and may get it.

**Cost:** One more read for each save of a file with a register. The first save of a file with several names, after a start or a new link, reads all directories.

**Test:** `tests/sync/test_hard_links.py`, `test_an_edit_leaves_alone_a_name_that_is_newer_than_the_plan`.
