# Two members could take all of a server's sessions and requests

**Found by** a review of the project's documents and journal.

**How it showed.** By reading: each may take half, and strangers count as one.

**Cause.** Nothing was kept back.

**Fix.** The last sixteenth is only for those who hold little.

**Test.** `tests/cluster/test_fair_limits.py::test_two_members_leave_room_for_a_third`
