# A forked worker never resolved a name that was being looked up

**Found by** a reviewer of release 0.6.0.

**How it showed.** A worker that was forked during a slow lookup had no address for four servers, and its large save never ended.

**Cause.** The child inherited the table of names, but not the threads that would end their lookups.

**Fix.** A child begins with an empty table and a new lock. A thread that cannot start counts as a failed lookup.

**Test.** `tests/net/test_mapping.py::test_a_forked_child_does_not_wait_for_its_parents_lookup`
