# A colleague's move took a new, private directory into the share

**Found by:** an independent tester of the synced folder.

**How it showed:** A colleague moved `own/proj` into `team/`. Meanwhile the member deleted it and made another
`own/proj`, whose files then went to `team/proj`.

**Cause:** `still_has` took a directory with another identity for the old one if the record had no files under it, as
after the first plan had forgotten them, or if one file had equal content. The allowance came with the fix for moves on
exFAT. Release 0.4.0 had the bug too.

**Fix:** Such a directory is the old one only if one of its synced files is still there with the same identity.

**Cost:** On FAT and exFAT, a directory that was written to and has no untouched file does not follow a colleague's
move. Its new files stay under the old name.

**Test:** `tests/sync/test_pending_moves.py`,
`test_a_new_directory_with_the_old_name_does_not_follow_a_colleagues_move`.
