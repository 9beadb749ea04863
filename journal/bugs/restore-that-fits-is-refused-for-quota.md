# A restore that fits was refused for quota

**Found by** an independent tester of names.

**Seen.** Exit code 4 at every repeat.

**Cause.** Files were reverted by name, so the one that would free the room was never reached.

**Fix.** Those that shrink go first.

**Test.** `versions/test_by_name.py::test_files_that_shrink_make_room_for_the_others`.
