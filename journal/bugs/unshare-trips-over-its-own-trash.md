# `unshare` stopped at trash that had given way to it

**Found by** an independent tester of names.

**Seen.** Exit code 5, blaming someone else.

**Cause.** An entry that was listed had gone.

**Fix.** It is passed over if its file and pointers are all deleted.

**Test.** `versions/test_by_name.py::test_an_unsharing_goes_on_when_the_trees_own_trash_gives_way_to_it`.
