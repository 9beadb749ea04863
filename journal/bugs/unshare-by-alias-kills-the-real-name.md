# `unshare ALIAS:` took a directory from under its real name

**Found by** an independent tester of names.

**Seen.** The name in a colleague's linked directory was dead.

**Cause.** The search for a real name did not follow links.

**Fix.** It does.

**Cost.** It reads all that the member can reach.

**Left.** A parent to which no alias or link leads is not found (`members/test_known_limits.py`). Refusing every alias that `alias create` did not make would end that, and would need an option for directories that have only ever had a cap.

**Test.** `members/test_namesakes.py::test_an_alias_is_not_unshared_from_under_a_linked_directory`.
