# Open: a file with `once` counts of its own does not take over those of the file that it replaces

Found by a reading of the journal.

**How it showed.** After such a rename, a repeat of `till:1` is applied to the new file, and `till:2` is refused.

**Cause.** Names are hashed with each record's salt, so two records cannot be merged, and a header has room for one.

**Fix.** None yet.

**Test.** `tests/simulation/test_replaced_files.py`:
`test_a_file_with_counts_of_its_own_also_takes_over_those_of_the_one_that_it_replaces`, an expected failure.
