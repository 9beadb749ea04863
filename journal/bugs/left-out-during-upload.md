# An upload went on after its file was left out

**Found by:** an independent tester of the synced folder.

**How it showed:** The status said "all synced" and "left out", and the file then appeared on the grid.

**Cause:** A running step never looked at the lists again, and was not listed.

**Fix:** An upload checks before each block that its file is still synced, and a large one reads the lists again before
it takes effect. Running steps count as waiting.

**Cost:** A file that is renamed during its upload starts again.

**Test:** `tests/sync/test_staying_out.py`, `test_an_upload_ends_when_its_file_is_left_out`.
