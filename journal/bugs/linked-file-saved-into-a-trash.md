# An edit was called saved in the trash of a linked file's owner

**Found by:** an independent tester of the synced folder.

**How it showed:** A colleague had one file by a link. After its owner removed it, their edits went into that trash, and the status said that all was synced.

**Cause:** Only directories got a removal notice.

**Fix:** A file whose cap was handed out gets one too, in a version that changes nothing else, so its fingerprint holds. The folder looks for it when it reads the file, and inside each save. Such a link can now also be deleted or renamed in the folder. A first version missed a file that was removed within seconds of its making, which takes another way into the trash.

**Cost:** One more save to remove or restore such a file. A hard-linked file gets no notice, since it may live on.

**Test:** `tests/sync/test_last_copy.py`, `test_an_edit_of_a_linked_file_in_its_owners_trash_is_not_called_synced` and the next two.

**Undone, and open again.** Two independent testers found that the notice outlasts a restore by 0.6.0, or an `ln` out of the removed tree, so that a live file is no longer synced. The tests of that fix went with it.
