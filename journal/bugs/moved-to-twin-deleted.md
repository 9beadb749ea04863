# A synced file that was renamed to the other Unicode form of a synced name went to the trash

Found by an independent tester of the clients.

**Cause.** The folder found where it had gone, but both forms are one path, and the planner takes a synced path for one that was saved to, not moved to.

**Fix.** It is shown to the planner under a path of its own, so it waits like any file that is moved to where nothing is sent.

**Test.** `tests/sync/test_once.py`: `test_a_file_that_is_renamed_to_the_other_form_of_a_synced_name_is_not_deleted`, which failed without the fix.
