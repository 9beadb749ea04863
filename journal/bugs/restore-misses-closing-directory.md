# A directory could not be restored straight after its removal

**Found by:** a developer, as a test that failed once in 40 runs.

**How it showed:** The restore said that it was not in the trash.

**Cause:** The directory was deleted, but its entry was still marked as closing.

**Fix:** The trash's listings settle such entries first.

**Cost:** None.

**Test:** `tests/members/test_restoring.py`, `test_a_directory_can_be_restored_as_soon_as_it_has_lost_its_name`.
