# Emptying a file and writing it again was refused as over quota

Found by an independent tester of the fixes to saving and the store.

**How it showed.** One time in four, if the file took over half of the free quota.

**Cause.** Growth was measured from the empty version, while the old one was still charged.

**Fix.** It is measured from the copy that is charged.

**Test.** `tests/simulation/test_exact_quotas.py`: `test_a_file_that_is_cut_and_grows_again_at_once_counts_once`.
