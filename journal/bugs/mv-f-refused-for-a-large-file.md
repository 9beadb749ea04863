# `mv -f` over a large file was refused when the quota was full of trash

**Found by:** an independent tester of the fixes to names. Release 0.4.0 made no copy of such a file, and was not refused.

**How it showed:** A busy member's quota is always full of trash. `mv -f` over a file of more than 1 MB then exited with 4, and advised emptying all of it.

**Cause:** Since `bugs/mv-f-deletes-older-trash.md`, no trash gave way for the copy.

**Fix:** The overdraft is still tried first. If it is not enough, the copy is an ordinary save, for which the oldest trash gives way, as it does for the copies of `unshare`.
The command's other copies and its source's directory are spared. If all the rest would not be enough, none is deleted and nothing is moved.

**A first try failed** on real processes. Four copies that were sent at once each got the same free room, which left the member 5 MB over, and the moves were refused.
Copies of over 128 KiB are now sent one at a time.

**Weighed in vain:** Moving the file itself to the trash needs no room, but its caps would show the old content. Making the copy after the move loses the file if the command dies.

**Cost:** At a full quota, a large `mv -f` deletes as much old trash as the replaced file is large, even if the move then frees that much again. `rm` and then `mv` delete none.

**Test:** `tests/members/test_replacing.py`, `test_so_is_a_large_one` and the next four.
