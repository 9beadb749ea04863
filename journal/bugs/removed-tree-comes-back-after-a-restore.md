# A removed tree came back after a restore had taken a file from it

**Found by** an independent tester of names.

**Seen.** It never gave way, and got its name back after 30 days.

**Cause.** The name that left changed its fingerprint, which passed for new work.

**Fix.** `put_back` renews the fingerprint. A match leaves an added directory before that goes to the trash.

**Left.** `rm CAP` of a file in a removed tree does the same, and by the code so does a restore that is killed before the renewal. One hash cannot tell a loss from a save. `members/test_known_limits.py` has the expected failure.

**Test.** `versions/test_by_name.py::test_a_removed_tree_from_which_a_restore_took_a_file_still_expires`.
