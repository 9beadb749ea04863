# More of the trash gave way than a save needed

**Found by:** reading the code. A simulation of 30 servers then showed it: a save that lacked 0.7 MB cost 1.6 MB of trash.

**Cause:** On more than ten servers, a refusal can rest on a count that is up to 3 s old. The save was repeated at once, was refused
on the same count, and deleted as much again. On any grid, a refusal could also be on its way while another save made room.

**Fix:** After room has been made, each file's first refusal deletes nothing. The save waits until the servers have counted anew, and
is tried again.

**Cost:** On a large grid one process makes room at most every 3 s. Two devices that are refused at the same moment still each make
room for themselves. Servers that took the refused version count it, so up to its own size can still give way needlessly.

**Test:** `tests/simulation/test_giving_way.py`, `test_an_outdated_count_of_a_large_grid_costs_no_more_of_the_trash`.
