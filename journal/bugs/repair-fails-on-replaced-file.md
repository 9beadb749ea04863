# `repair -r` failed on a file that was replaced meanwhile

**Found by:** an independent tester of the fixes to names.

**How it showed:** With three servers down, and a program that saved by renaming, `repair -r` exited with 3 and said "deleted" in five of eight runs.

**Cause:** It lists the tree first, and took a file that was deleted by its turn for a name that leads nowhere. Absent servers only made that turn later. `check -r` did the same.

**Fix:** For a deleted file the name is read again. If it is gone or leads elsewhere, the file is left out, like one that is made after the listing.

**Test:** `tests/simulation/test_checked_trees.py`, `test_a_deleted_file_is_an_error_only_while_it_has_its_name`.

**A first fix did harm,** as another tester found. A directory that was unshared during the walk was passed over with all that is in it, so a lost file went unreported. A directory whose name has a successor now stays an error: `test_a_directory_that_is_unshared_meanwhile_is_not_passed_over`.
