# With a slow clock, a short outage made removals final for ten minutes

**Found by:** an independent tester of members' devices.

**How it showed:** Two removed files were deleted by the next `trash list`.

**Cause:** A failure to get the servers' time was kept like an answer, and taken to mean that the clock was right.

**Fix:** A failure is not kept, and nothing is filed without the time. The time is also asked again after a sleep, during which
the kept answer fell behind.

**Cost:** None.

**Test:** `tests/members/test_restoring.py`, `test_the_servers_are_asked_the_time_again_after_an_outage_and_after_a_sleep`. The
case that first showed it passes on real processes.
