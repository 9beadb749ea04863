# With one or two shares of the list of aliases left, a member could never have an alias again

**Found by:** an independent tester of the operator's tools.

**How it showed:** After eight disks were lost, `revive` exited 3, and every alias command said to run it.

**Cause:** An empty list was begun only if no share was left, and an old one was read back only from three.

**Fix:** The member's lists and trashes are begun empty with one or two shares too, once no silent server could have a third.
A directory is emptied only on request, by `revive DIRECTORY /dev/null`. A list that fails no longer ends `revive -r`, and what
turns out never to have existed is no error.

**Cost:** None.

**Test:** `tests/members/test_reviving_trees.py`, `test_a_list_or_a_directory_with_two_shares_can_be_begun_anew`.
