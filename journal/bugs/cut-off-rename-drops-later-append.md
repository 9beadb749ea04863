# After a cut-off save by renaming, a cap gave the old text

**Found by:** an independent tester of names and the trash.

**How it showed:** An append through the cap was confirmed, and later moved to a conflict copy that its writer could not open.

**Cause:** The directory is saved before the pointer, and until then nothing in the old file says that it is replaced.

**In 0.5.0:** No fix. The append is kept, as a conflict copy, just as if it had come a moment before a rename that succeeded.

**Tried in vain:** Making the replaced file a pointer before the directory is saved. Name and cap then always agree, and the test below
passed. But the old text is given up before the rename is certain. Five of the 14 fault tests in `test_cap_races.py` that were run with it ended with
a name whose file was deleted: where the rename was cut off, lost a race, or met an `ln`. It was undone.

**Weighed in vain:** A mark in the old file would block a cap's holder, who cannot read the directory, until a writer of it came by, also when the
rename never happened. Letting them look in the directory's header instead costs every save by renaming one more save, and leaves the gap open for a move between
directories, which can still be undone when its new name is saved. Showing the old text under the name until the pointer has moved needs the old file's key, which
the directory's readers must not get.

**Fix:** The rows are marked first, and the pointer's save decides for both. See [renaming-once.md](../renaming-once.md).

**Test:** `tests/members/test_renames.py`, `test_a_cap_shows_what_its_name_does_after_a_rename_that_died`.
