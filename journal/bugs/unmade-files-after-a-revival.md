# Long after a revival, an interrupted command left a name that passed for lost

**Found by:** an independent tester of the fixes to names.

**How it showed:** With ten healthy servers, Ctrl-C on `mkdir` or `cp -r` left a name that made its repeat and every `ls -r` exit with 3. After a `mv`
that was interrupted, or refused as going into itself, `unshare` failed, and `rm -r --final` exited with 0 while the caps went on working.

**Cause:** A new file and a register were both named first and made afterwards. A group that has lost its disks can never again say that a file was
not made. The fix in `bugs/unmade-files-after-lost-disks.md` mended single cases, and kept that order.

**Fix:** After lost disks, the order is reversed. An empty file or directory is expected, made and then named, like an upload. A register is made
before the stamp names it. One that lists only the first name is taken up by the next move, and is no sign that a name had left a revived directory.
A removal that keeps a file because its register may be lost now says so.

**Weighed in vain:** Marking the entry with the era in which it was written would change the format.

**Cost:** On such a grid, one more save for a move of a sole name, and an empty file is made before its creation returns. A move that dies just after
making the register leaves that small file until the name is next moved. A device that had not heard of the new era kept the old order: see `bugs/unmade-files-from-a-device-that-was-away.md`.

**Test:** `tests/members/test_reviving_trees.py`, the tests with `after_a_revival` in their names, and the two that follow them.
