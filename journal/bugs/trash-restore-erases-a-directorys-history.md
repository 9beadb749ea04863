# `trash restore` in two steps erased a directory's history

**Found by** an independent tester of names.

**Seen.** A later `restore --at` skipped the directory as deleted for good.

**Cause.** A merge removed the emptied original finally.

**Fix.** It is deleted with its history kept, until its entry leaves the trash.

**Test.** `versions/test_by_name.py::test_taking_a_directory_from_the_trash_in_two_steps_keeps_its_history`.
