# A new holder declined or cut versions because of an old audit

**Found** by a reviewer, by reading, and then in the simulator.

**Cause.** On a grid of over ten, an audit set a limit in bytes on a member's history for an hour, in proportion to what the server had then. A slot that moved in brought more, which counted as over the allowance.

**Fix.** An audit that cuts remembers the rank up to which it did, and repair declines only those. One that cuts nothing limits nothing.

**Test:** `tests/versions/test_handing_over.py::test_a_new_holder_takes_more_of_a_members_history_than_it_had_at_its_last_audit`.
