# An edit did not say that its file may have been on lost disks

**Found by** an independent tester of the fixes to servers, as a lead.

**How it showed.** With all ten disks of a group missing, `append` said only that no server has the file. A read added that it may have been on the disks that they had lost.

**Cause.** Three places raise that error, and only the read's asked whether the holders vouch for every era.

**Fix.** `absent_error` asks, for reads, edits and `repair`.

**Test.** `tests/simulation/test_eras.py`: `test_every_call_says_that_a_file_may_have_been_on_the_lost_disks`.
