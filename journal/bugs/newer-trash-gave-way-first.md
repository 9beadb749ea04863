# A newer entry of the trash gave way before an older one

**Found by** the checker of records, once, under churn. This cause was found by reading, and is not proved to be that run's.

**Cause.** An entry, or a whole trash, that was only out of reach was passed over.

**Fix.** It keeps its turn. The member's list of trashes says how old an unread one's entries may be.

**Cost.** The save is refused until that can be read, or the newer trash is emptied.

**Tests.** `members/test_giving_way.py::test_no_newer_entry_goes_in_the_stead_of_one_that_is_out_of_reach`, and the next.
