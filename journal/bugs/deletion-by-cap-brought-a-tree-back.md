# A deletion by cap brought a removed tree back

A known issue.

**Cause.** The deleted file's size and time were missing from the tree's fingerprint, so the tree seemed worked in.

**Fix.** Such a deletion keeps both, in section 156. On real processes, servers of 0.6.0 keep it across a restart, and its commands take the file for deleted.
Judging such a tree by its files' dates would need no section, but would lose the work of a device with a slow clock.

A first version also used them for files that were deleted before the removal, so that the two releases' fingerprints differed. An independent tester found that.

**Left.** The tree still comes back if 0.6.0 deletes the file or judges the tree, or if another of its files had been deleted by its cap before the removal. Nothing is lost by that.

**Test.** `versions/test_removed_files.py::test_a_deletion_by_cap_is_no_work_in_a_removed_tree_and_hides_none`.
