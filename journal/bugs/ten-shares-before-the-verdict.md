# Twins that had ten shares were unavailable with one holder away

**Found by** the audit's `unconfirmed_twins`, on real processes.

**How it showed.** Twins were split six to four. `check` counted ten shares of the winner, one holder was stopped, and `get` exited with 3.

**Cause.** Repair fetched the higher twin at once, but judged only after 3 s. Until then the four that had it first must all answer, since nine answers also fit a save of the lower.

**Fix.** A holder that has one twin takes another only when it can judge, unless a save is waiting. One that has neither first tries to hear every holder.
That second rule came from `test_siblings.py`, where holders that had heard only seven gave their votes to the twin that ten would have ruled out.

**Cost.** The winner gets its ten shares up to 3 s later. A holder that fails in those seconds still leaves the file unavailable until it returns.

**Test.** `test_twins_have_been_judged_by_the_time_that_one_has_ten_shares` in `tests/simulation/test_twins.py`.
