# `status` failed for minutes after a pause, while every save worked

**Found by** an independent tester of the operator's tools.

**How it showed.** One of 12 servers was down, and eight others were paused for 20 s. Afterwards `status` exited 3, and `doctor` said that `--gone` was not enough.

**Cause.** A holder reports whom its last failed poll or publication lacked. Once it had no more reason to poll, nothing took that back until its next routine poll, five minutes later.

**Fix.** A step of its duty that ends well with no need for a poll clears the report. A holder that still needs one goes on trying, and reporting. No poll is added.

**Test.** `tests/operations/test_verdicts.py`: `test_a_poll_that_failed_during_a_pause_is_not_reported_afterwards`.
