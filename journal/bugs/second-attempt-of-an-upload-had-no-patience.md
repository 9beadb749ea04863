# A long upload did not wait out an outage if its first attempt had been overtaken

**Found by** an independent tester of splits, on real processes: an unknown outcome 23 s into an outage, where it should have waited 210 s.

**Cause.** Only a save's first attempt earned patience, and a stale standing claim had ended that one at once.

**Fix.** So does each attempt that leaves more parts on the servers than any before it. One whose commits always fail adds none, so it still ends.

**Test.** `tests/simulation/test_long_outages.py`: `test_a_long_upload_waits_out_an_outage_although_its_first_attempt_was_overtaken`.
