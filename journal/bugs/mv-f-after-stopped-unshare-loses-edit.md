# Replacing a file whose `unshare` had stopped lost an edit and its `once` counts

**Found by:** an independent tester of the core.

**How it showed:** An append that was confirmed while `mv -f` ran was in neither the trash nor a conflict copy, and a repeated `--once` was applied again.

**Cause:** The caps of such a file must not lead to its heir, so the whole handover was skipped. That also skipped noting the file's version, checking `if_version` and passing on the counts.

**Fix:** Only the pointers are skipped. That alone still lost the edit if the `unshare` was merely slow, and moved it to the copy after the rename.
So the old file is deleted before its copy, and if it turns out to be closed, the copy is kept as a conflict copy.

**Cost:** In that last case the conflict copy is made even if nobody has edited the file.
An independent tester saw that in 7 of 68 runs with a program that saves ten times a second. It stays: the copy has version numbers of its own, and the lost edit was worse.

**Tried in vain:** Dropping the copy if the closing version directly follows the replaced one, and the copy is at its second. That passed in memory, where versions count up by one.
Real numbers come from the clock, so it would never apply. The closing version would have to name the copy's, which changes the format.
`test_a_save_by_renaming_meanwhile_leaves_no_conflict_copy`, in `test_unfinished_unsharing.py`, is expected to fail.

**Test:** `tests/members/test_replacing.py`, `test_a_save_to_a_file_whose_unsharing_has_stopped_is_kept_too`, and `test_once_commands.py`,
`test_counts_pass_to_a_file_that_replaces_one_whose_unsharing_has_stopped`.
