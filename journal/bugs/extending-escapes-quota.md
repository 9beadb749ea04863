# Files that were extended within five seconds of each other each got the whole quota

Found by an independent tester of the core.

**How it showed.** 48 MB were saved under a quota of 5 MB.

**Cause.** A file was charged for its oldest copy and the chunks that later ones brought. Holes bring none, and the old copy goes
only with the notice.

**Fix.** A file is charged for its largest copy.

**Test.** `tests/simulation/test_exact_quotas.py`: `test_files_that_are_extended_in_quick_succession_share_one_quota`.
