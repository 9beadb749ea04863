# A restore brought back an older file if the remover's clock was slow

**Found by:** an independent tester of names and the trash.

**How it showed:** The draft came back in place of the final text.

**Cause:** Removals were ordered by their removers' clocks.

**Fix:** A remover whose clock is over 2 s from the servers' takes theirs for the label.

**Cost:** A process's first removal in ten minutes waits a round trip for the time, which its filing used to ask for.

**Test:** `tests/members/test_restoring.py`, `test_the_latest_removal_comes_back_whatever_the_removers_clocks`. The case that
first showed it passes on real processes.
