# A repeated `trash empty` left the caps working

**Found by:** an independent tester of names and the trash.

**How it showed:** It exited 0, and the quota stayed full.

**Cause:** Nothing that read a trash looked at its discarded rows.

**Fix:** Emptying, and making room, free those too.

**Cost:** None.

**Test:** `tests/members/test_giving_way.py`, `test_what_an_interrupted_emptying_has_left_is_freed`. The case that first showed it
passes on real processes.
