# `replace_in` erased the `once` counts of the edits that shared its save

Found by an independent tester of devices.

**How it showed.** A confirmed `till:1` was applied again, and `till:2` was refused.

**Cause.** `replace` began by resetting the draft, sections included.

**Fix.** It keeps every section but the table of extents.

**Test.** `tests/simulation/test_drafts.py`: `test_replace_in_keeps_the_counts_of_the_edits_that_share_its_save`.
