# On Windows a fetched `.bat` file passed for one whose mode had changed

**Found by:** an independent tester, under Wine.

**How it showed:** A read-only folder failed at every pass, and another made the file executable for everyone.

**Cause:** Python there derives the mode from the name.

**Fix:** A folder on Windows sends no change of mode.

**Cost:** None.

**Test:** `tests/sync/test_once.py`, `test_on_windows_a_files_mode_is_no_change`. It was not rerun under Wine.
