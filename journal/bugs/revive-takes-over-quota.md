# `revive` charged a colleague's files to whoever ran it

Found by an independent tester of the operator's tools.

**How it showed.** The owner's appends were refused for the reviver's quota.

**Cause.** A version with no base got a new deed.

**Fix.** It keeps the deed of the last version that is left, unless that member is revoked, and the salvaged version's time.

**Test.** `tests/simulation/test_revivals.py`: `test_a_file_keeps_its_owner_and_its_time`.
