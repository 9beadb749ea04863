# What `mv -f` replaced skipped the trash

**Found by:** the list of known bugs, from the manual.

**How it showed:** After `tenfold mv -f new old`, the old file could not be restored.

**Cause:** Every rename over a file counted as an editor's save. The replaced file becomes a pointer and gives up its content.

**Fix:** The command first puts a copy of the target into the trash, with its mode and time.

The file itself cannot go there, because its caps must show the new file, and its chunks are signed for its own key. A pointer that keeps
its content would need no copy, but release 0.4.0 empties a pointer whenever it moves it.

**A first fix was too little.** It held the copy in memory, and left it out above 16 MiB, at a full quota, and for a file that was unavailable.
The copy now goes through an encrypted local file and may use the overdraft. If it cannot be made, nothing is moved. Since it can take minutes,
a file that takes the name meanwhile is copied too, and an edit that comes after it is kept as a conflict copy.

**Tried in vain:** The same copy for every front end, unless the process had made the source in the last 5 minutes. That breaks the
promise that a rename changes only names: `test_a_rename_sends_no_content` saw 11 MB sent for a `mv` on a mount. So a rename by a program
stays a save, like an overwrite, of which the trash is not promised to keep anything.

**Cost:** `mv -f` fetches and sends all that it replaces, and is refused if the quota and 1 MB more have no room for that. `rm` and then `mv` need neither.
One that fails after its copy leaves that in the trash.

**Test:** `tests/members/test_replacing.py`.
