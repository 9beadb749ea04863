# An emptying deleted a file that had just been fetched

**Found by:** the developers, when `test_a_folder_that_goes_or_is_emptied_deletes_nothing` failed under load.

**How it showed:** With a pause of 0.3 s before the last file of an emptying, the others came back and that one went to the trash.

**Cause:** A file that arrived in the last 3 s does not show that the folder still has files, since `rm -r *` may have missed it.
So the refill began while it was there. When the emptying then reached it, the others were back, and it passed for a single deletion.

**Fix:** If such a file goes within 30 s of the refill, it is fetched again like the rest. A rename of it is still a rename.

**Cost:** Deleting that file on purpose in those 30 s is undone.

**Test:** `tests/sync/test_emptying.py`, `test_an_emptying_that_is_seen_before_it_reaches_a_file_just_fetched_does_not_delete_that`.
