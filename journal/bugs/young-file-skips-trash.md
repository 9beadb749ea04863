# A file that was removed within 5 s of being made skipped the trash, even with a colleague's save in it

**Found by:** the list of known bugs, from the manual.

**How it showed:** One program made a file, another device saved to it, and the program removed it. Nothing could be restored.

**Cause:** Only the name's age was looked at.

**Fix:** The removal reads the file's version, and skips the trash only if that and every one before it was saved by this process.
A save between that look and the deletion becomes a conflict copy. An empty version does not count, since any device that
sees a new name may make one: the first fix sent journals to the trash for that, and `tests/mount/test_names.py` showed it.

**Cost:** One round trip more for removing a young file, such as SQLite's journal.

**Test:** `tests/members/test_skipping_the_trash.py`, the two tests of young files. One runs on real servers.

**Later.** Release 0.6.0 makes no conflict copy. The deletion holds only for the version that the remover saw, and a later one goes to the trash, with its cap.
