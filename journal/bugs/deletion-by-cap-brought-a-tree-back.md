# A deletion by cap brought a removed tree back

A known issue.

**Cause.** The deleted file's size and time were missing from the tree's fingerprint, so the tree seemed worked in.

**Fix.** Such a deletion keeps both, in section 156. On real processes, servers of 0.6.0 keep it across a restart, and its commands take the file for deleted.
Judging such a tree by its files' dates would need no section, but would lose the work of a device with a slow clock.

A first version also used them for files that were deleted before the removal, so that the two releases' fingerprints differed. An independent tester found that.

A tree in which one file was deleted before the removal and another after it still came back. The fingerprint is now also compared as if only the deletions dated after the removal had been missed. The dates only choose what to compare, so a wrong clock brings the tree back and loses nothing.
At first only the expiry did so, and not the deletion that follows it. An independent tester saw the tree come back one pass later, which the test had not looked at.

**Left.** The tree still comes back if 0.6.0 deletes the file or judges the tree. Its deletion keeps neither size nor time, and the fingerprint is one hash of them all. So nothing tells that tree from one in which another file was also edited, and which must come back.

**Test.** `versions/test_removed_files.py::test_a_deletion_by_cap_is_no_work_in_a_removed_tree_and_hides_none`.
