# After `unshare`, a folder put removed files back

**Found by:** an independent tester of the synced folder.

**How it showed:** Files that were removed or moved out just before `unshare` were uploaded again, for the holders of
the new cap.

**Cause:** The record was thrown away when the directory had a new index.

**Fix:** With the proof in section 134 the record is kept. `unshare` also copies the mark of a revival, since otherwise
what `revive` had lost would now pass for deleted.

**Cost:** None.

**Test:** `tests/sync/test_copies.py`, `test_what_was_removed_before_an_unshare_does_not_come_back`.
