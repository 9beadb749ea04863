# A release ended a line although the scan had not seen everything

**Found by:** an independent tester of the synced folder. [An earlier fix](bug-release-sends-unscanned-files.md) had missed it.

**How it showed:** `*.key` was withdrawn, and `d` could not be read when the member released a colleague's `public.key`. Their `d/bank.key` was sent once `d` could be read.

**Cause:** The scan before the line's end counted whether or not it had failed somewhere. It also enters no new directory while the list cannot be used.

**Fix:** In both cases a request that would end a line waits, and the status warns of it. Keeping the unreadable directory out was rejected: it may be a synced one, and releasing it would send the file after all.

**Cost:** With a directory that can never be read, such a release waits until the member leaves that out. The folder reports it as a failure anyway.

**Test:** `tests/sync/test_left_out.py`, `test_in_random_trees_releases_take_turns_and_end_no_line_over_what_is_unseen`, and `tests/sync/test_withdrawn_lines.py`, `test_a_line_does_not_end_while_the_list_holds_back_new_directories`.
