# A rename that fails can leave its target's `once` counts on its source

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

**Fix:** Counts no longer pass on. The save that decides a rename refuses a file that has any. See [renaming-once.md](../renaming-once.md).

**Test:** `tests/members/test_once_commands.py`, `test_a_rename_over_a_file_with_counts_is_refused_and_changes_neither`.
