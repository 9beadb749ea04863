# `unshare` left the alias of a hard link dead

**Found by** an independent tester of names.

**Seen.** "The file has been deleted".

**Cause.** Only the first name's pointers were noted.

**Fix.** Those of all names are.

**Test.** `members/test_namesakes.py::test_an_alias_of_either_hard_link_outlasts_an_unsharing`.
