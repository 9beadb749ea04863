# Trimming a revoked member's file took it over with no check of the quota

Found by an independent tester of the operator's tools.

**How it showed.** The editor was charged 9 MB of 1 MB, and their next `rm` was final.

**Cause.** Cutting a file short passed before the owner was compared.

**Fix.** It passes unchecked only for the same owner.

**Test.** `tests/simulation/test_exact_quotas.py`:
`test_trimming_the_file_of_a_revoked_member_takes_it_over_only_within_the_quota`.
