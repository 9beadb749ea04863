# A refused link and a failed restore had emptied the trash

**Found by** an independent tester of sharing, on ten real servers.

**Seen.** `link create` of 12 MB, under a quota of 20 MB, exited with 4, which says that nothing changed. The five files in the trash were gone.
A restore that could not fit deleted two newer photos and a removed letter for good, reverted four of eight files, and failed.

**Cause.** Each of a command's saves fitted once some trash had gone, and no one added them up. Moves out of a share had had the same fault, and a check of their own.

**Fix.** [No save deletes what somebody removed](../room.md), so no command needs such a check. A restore uses the second quota.

**Cost.** A restore can leave a member over the quota until the trash is emptied. Scraps can still give way to a command that then fails.

**Tests.** `members/test_giving_way.py::test_no_save_deletes_what_was_removed`, and `versions/test_room_rules.py::test_a_restore_that_needs_more_than_is_free_deletes_nothing_and_can_be_undone`.
