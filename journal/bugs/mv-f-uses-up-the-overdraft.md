# Near a full quota, `mv -f` over a colleague's files used up the overdraft

**Found by:** an independent tester of the fixes to names. The fix that made `mv -f` always keep a copy had caused it.

**How it showed:** Afterwards the mover's plain `mv` and `trash restore` exited with 4.

**Cause:** The copy got the overdraft on the assumption that the move frees as much again. A colleague's file frees their space, a hard link frees
none, and each replaced file may leave a pointer.

**Fix:** Only the copy of the member's own file with a sole name gets the overdraft, and only while at least half of that is left.

**Cost:** The others are refused at a full quota, with nothing replaced. `rm` and then `mv` need no room. That was too strict: see `bugs/mv-f-refused-at-a-quota-full-of-trash.md`.

**Test:** `tests/members/test_replacing.py`, `test_a_large_copy_gets_no_overdraft_if_the_move_does_not_pay_it_back` and the next.
