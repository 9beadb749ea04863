# `follow` ended if an outage began while it was fetching

Found by two independent testers, of saving and of recorded runs.

**How it showed.** `get --follow` exited 3 in the middle of a large append.

**Cause.** After a failed fetch it began to watch anew, and a new watch gives up if its first look fails. So did a watch that a
pointer led to another file.

**Fix.** A watch is told when its caller has already had a version, and then outlasts any outage.

**Test.** `tests/simulation/test_follow.py`: `test_it_outlasts_an_outage_that_begins_while_it_is_fetching`.
