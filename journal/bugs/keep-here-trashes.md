# Ending a skip that no pass had seen sent the directory to the trash

**Found by:** an independent tester of the app.

**How it showed:** Pause, take a directory off, delete it by hand, *Keep here*, resume.

**Cause:** Only a pass that saw the skip forgot what was missing under it.

**Fix:** An ended skip stays in the choices until a pass has done that.

**Cost:** None.

**Test:** `tests/sync/test_last_copy.py`, the last test.
