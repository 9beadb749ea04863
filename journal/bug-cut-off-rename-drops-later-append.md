# After a cut-off save by renaming, a cap gives the old text (open)

**Found by:** an independent tester of names and the trash.

**How it showed:** An append through the cap was confirmed, and later moved to a conflict copy that its writer could not open.

**Cause:** The directory is saved before the pointer, and until then nothing in the old file says that it is replaced.

**Fix:** None; two were thought through, and neither was built. A cap's holder cannot read the directory, so a mark in the old
file would block them until a writer of the directory came by, also when the rename never happened. Saving the pointer first
leaves the new file with two names of which 0.4.0 counts one, and removing the temporary name then deletes it.

**Test:** `tests/members/test_known_limits.py`, `test_a_cap_shows_what_its_name_does_after_a_rename_that_died`, which is expected
to fail.
