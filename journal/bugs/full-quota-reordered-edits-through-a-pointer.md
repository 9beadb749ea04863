# At a full quota, edits through a pointer took effect out of order

**Found by** an independent tester of the core, on real processes. Of 500 appends, the one that filled the quota landed after a dozen later ones.

**Cause.** While the trash gave way, new edits were held back by the file's lock. A call through a pointer passes the pointer's lock, so it joined the successor's line ahead of those that had been taken out.

**Fix.** `Room` holds every edit back itself, and lets them into the line by their turns. It no longer uses the lock.

**Test.** `tests/simulation/test_giving_way.py`: `test_edits_through_a_pointer_keep_their_order_while_room_is_made`.
