# `trash restore --all` left an earlier directory of the name

**Found by** an independent tester of names.

**Seen.** Its files stayed in the trash, with no word.

**Cause.** Earlier namesakes were merged only below the top.

**Fix.** They are merged at the top too.

**Test.** `members/test_namesakes.py::test_restoring_everything_takes_in_earlier_directories_of_the_name`.
