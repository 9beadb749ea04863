# One holder made `check` print nothing

An independent tester of the guards against lying servers found it. It answered every proof with "overloaded", and
`check` exited 3.

**Cause.** One server's word raised the error.

**Fix.** It takes four. Fewer only fail their proofs, after one timeout. Fetches also count such refusals by server, and
not by share.

**Test.** `tests/simulation/test_meddling_servers.py`.
