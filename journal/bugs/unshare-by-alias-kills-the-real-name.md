# `unshare ALIAS:` took a directory from under its real name

**Found by** an independent tester of names.

**Seen.** The name in a colleague's linked directory was dead.

**Cause.** The search for a real name did not follow links.

**Fix.** It does.

**Cost.** It reads all that the member can reach.

**A parent to which no alias or link leads** cannot be found. So an alias is refused unless its directory was made for it. For a directory that has only ever had a cap, the member says so with `--force`, which a repeat after an interruption does not need.

**Test.** `members/test_namesakes.py::test_an_alias_is_not_unshared_from_under_a_linked_directory`, and `members/test_known_limits.py::test_an_alias_is_not_unshared_from_under_a_parent_that_is_out_of_reach`.
