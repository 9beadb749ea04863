# `coop` signed a roster that could never be published

**Found by** an independent tester of the operator's tools.

**How it showed.** After 64,000 revocations, `publish` failed for ever, and a later rekey had no effect.

**Cause.** A roster travels in one message of 2 MiB, and nothing checked its size.

**Fix.** `coop` refuses quotas and long lists of revocations beyond 1.5 MiB, and everything beyond 1.75 MiB. So rekeys
and single revocations keep room for thousands.

**Cost.** The limit itself remains, and is now in the handbook.

**Test.** `tests/operations/test_rosters.py`
