# Beyond 33 servers a member could store two to four quotas (K71)

**Found by** a review of the project's documents and journal.

**Cause.** Each server asked 32 others, cut down the three highest answers and halved the rest.

**Fix.** If the sample, taken at its word, suggests three quarters of the quota, the server asks all. A member whom that has found full is not let in again by a sample's allowance for chance.
In `python bench/quotas.py` a greedy member now stores 1.0 to 1.1 quotas, where it was 2.1 to 3.7. That model has every audit current, and no budget.

**What is left.** Each server still lets saves through while it asks. One that has spent its budget goes by the sample, except for members whom it has found full.

**Cost.** At most four more requests a second from each server, on average. On 900 servers, a member who has used up one server's nine counts is told "busy" there for up to four minutes. Saying "over quota" would make their trash give way for nothing.
It was run on 45 simulated servers, and not on a large grid of processes.

**Test.** `tests/operations/test_quotas.py::test_a_server_of_a_large_grid_counts_all_that_a_member_stores`. Without the full count, both its cases fail for want of a refusal.
