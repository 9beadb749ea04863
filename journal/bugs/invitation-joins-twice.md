# An invitation that was used during an outage could be used again

Found by an independent tester of devices.

**How it showed.** With four servers paused the first `join` exited 0. A second one was accepted, and got an unrelated secret.

**Cause.** A used invitation is known by its usage. The first save, an empty list of aliases, waited for a claim from seven
servers, and its failure was hidden.

**Fix.** The secret is new, so the list is sent without a claim. Any four servers that take it show usage, which is as many as the
check needs. If it is not confirmed, `join` says so.

**Tried or weighed in vain.** A `join --roster` with no network at all cannot leave a mark. It now says that.

**Test.** `tests/operations/test_joining_in_an_outage.py`.
