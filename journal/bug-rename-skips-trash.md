# What `mv -f` replaced skipped the trash (open for large files)

**Found by:** the list of known bugs, from the manual.

**How it showed:** After `tenfold mv -f new old`, the old file could not be restored.

**Cause:** Every rename over a file counted as an editor's save. The replaced file becomes a pointer and gives up its content.

**Fix:** The command first puts a copy of the target into the trash, with its mode and time.

**What is left:** The file itself cannot go to the trash, because its caps must show the new file, and its chunks are signed for its
own key. So keeping it means sending it again. Above 16 MiB that would take minutes on a home line, and at a full quota it would
prevent the move. In those two cases it is still gone. A pointer that keeps its content would need no copy, but release 0.4.0 empties
a pointer whenever it moves it. That was not built.

**Tried in vain:** The same copy for every front end, unless the process had made the source in the last 5 minutes. That breaks the
promise that a rename changes only names: `test_a_rename_sends_no_content` saw 11 MB sent for a `mv` on a mount. So a rename by a program
stays a save, like an overwrite, of which the trash is not promised to keep anything.

**Cost:** `mv -f` looks up both names first, and copies what it replaces. One that then fails leaves the copy in the trash.

**Test:** `tests/members/test_replacing.py`. `test_a_large_file_can_be_restored` is expected to fail.
