# A colleague's first save to a revoked member's file failed

Found by an independent tester of the core.

**How it showed.** It exited 4 or 5 on a healthy grid, and a repeat worked.

**Cause.** Under a standing claim the device signed the old deed, not having the new roster. It took the refusal for a lasting
one.

**Fix.** After the first such refusal it fetches the roster and tries again.

**Test.** `tests/simulation/test_revoked_saves.py`: `test_a_colleague_with_an_old_roster_takes_over_the_file_of_a_revoked_member`.
