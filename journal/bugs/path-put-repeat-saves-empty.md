# `put` or `create` of a path that failed at the name left its file object at the end

Found by an independent tester of the fixes to saving and the store.

**How it showed.** The repeat was confirmed, and saved an empty file.

**Cause.** The content's save had succeeded, and so had not put the position back.

**Fix.** Both calls put it back when any of their steps fails, and refuse a pipe that they have read.

**Test.** `tests/simulation/test_drafts.py`: `test_a_creation_that_fails_at_its_name_can_be_repeated_with_its_file_object`.
