# A repeated `cp -r` went inside the tree that it had planted

**Found by** an independent tester, who killed the command as the new name appeared. It showed in 4 of 10 runs.

**How it showed.** The repeat of `cp -r notes home:new` made `home:new/notes` and exited with 0. `home:new` stayed without its large files.

**Cause.** A note on the device says which directory an unfinished copy has made. It came after the name, and the note that covers the gap holds only for an empty directory. A [planted tree](../trees-of-small-files.md) is never empty.

**Fix.** The planted top is noted before it gets its name. Trusting the earlier note for any directory would merge the copy into one that someone else had made meanwhile.

**Test.** `tests/members/test_repeated_copies.py::test_it_goes_on_if_the_first_run_died_as_it_named_a_whole_tree`
