# Removing the link to an ended share erased the last copy, and renaming it saved nothing

**Found by:** independent testers of sharing and of the synced folder.

**How it showed:** After `unshare`, the colleague deleted the link as Status advised. Her files left the disk, and the trash had only a dead link. If she renamed the directory instead, it waited for good.

**Cause:** The record did not say that a directory was a link, so its removal passed for a deletion that the trash could undo. A move out of a failed directory was held until that could be read.

**Fix:** The record marks links. Before following a link's removal, the folder asks by its index whether the target has ended. If so the copy is kept out until it is released. A first version sent it at once. An independent tester showed that this put a withdrawn directory back into its owner's share, and undid a deletion on the member's other device. It also missed shares that had ended before the upgrade. So any directory that 0.6.0 has recorded is asked about when it goes, and such a file is deleted only while the grid has it somewhere. A move out of an ended link is a copy. The app replaces a link by one edit.

**Cost:** The record has format 3, which 0.6.0 refuses. What was deleted for good between its last pass and the upgrade stays until the member deletes it.

**Test:** `tests/sync/test_last_copy.py`, the tests on `ended_share`.
