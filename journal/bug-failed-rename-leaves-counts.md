# A rename that fails can leave its target's `once` counts on its source (open)

**Found by:** a reading of the code.

**How it shows:** The target has had `till:1`, and the rename fails. A first edit of the source that is also called `till:1` is then taken for a repeat.

**Cause:** The source gets the counts before the directory is saved, so that it has them from the moment at which it has the name.

**Tried in vain:** Handing them over after that save, just before the pointers move, and having whoever opens the name finish that first. The test
below passed, and so did those of rotations and races. But if the rename was cut off after its save, a repeat through the moved file's own cap was
applied twice. That puts a wrong answer into a rename that took effect, and release 0.4.0 would drop the counts if it finished one. It was undone.

**Why no order works:** Just before and just after the directory's save, the two files are the same, and a cap's holder sees nothing else. Yet `till:1` must be
applied in the first case, and not in the second.

**Weighed in vain:** Answering "unavailable" while the target lives would refuse repeats during every rotation, and for as long as a mount has the old file open. That was then tried, and both cases of
`test_numbered_appends_go_on_through_rotations` failed. The wrong answer would return once the target is deleted. Taking the counts back after a failure would take them from a rival whose own rename of the same file succeeds.

**Test:** `tests/members/test_known_limits.py`, `test_a_rename_that_fails_leaves_no_counts_on_its_source`, which is expected to fail. The attempt failed
`test_the_moved_files_own_cap_has_the_counts_as_soon_as_it_has_the_name`, in `tests/simulation/test_replaced_files.py`.
