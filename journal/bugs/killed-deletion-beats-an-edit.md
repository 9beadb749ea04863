# An edit went to the trash with a colleague's deletion

**Found by:** an independent tester of the synced folder.

**How it showed:** An edit landed between a deleting folder's comparison and its removal. If that folder was then killed, or the name was used again, the editor's folder deleted its copy too.

**Cause:** Only the remover made the second comparison, noted that only for trees, and gave up if the name was taken. The trash's fingerprint was taken after the first comparison, so it could include the edit.

**Fix:** The fingerprint is taken first. Any folder that is about to follow a removal puts it back if it differs from its fingerprint (`acting/following.py`). The remover notes its attempt for files too, and what cannot have its name gets a conflict name.

**Cost:** Following a deletion reads the trashes above it, and a removed tree once.

**Test:** `tests/sync/test_last_copy.py`, `test_an_edit_beats_a_deletion_whose_device_is_killed`.
