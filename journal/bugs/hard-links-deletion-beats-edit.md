# Deleting both names of a file beat a colleague's edit

**Found by:** an independent tester of the synced folder.

**How it showed:** `rm -r` of a directory with hard links on the grid sent edited files to the trash.

**Cause:** The version was checked only for a file's last name, and each removal saw the other.

**Fix:** It is checked for every name.

**Cost:** Two reads more for such a removal.

**Test:** `tests/sync/test_emptying.py`, `test_an_edit_beats_the_deletion_of_both_names_of_a_file`.
