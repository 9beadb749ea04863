# A release ended a line although the scan had not seen everything

**Found by:** an independent tester of the synced folder. [An earlier fix](release-sends-unscanned-files.md) had missed it.

**How it showed:** `*.key` was withdrawn, and `d` could not be read when the member released a colleague's `public.key`. Their `d/bank.key` was sent once `d` could be read.

**Cause:** The scan before the line's end counted whether or not it had failed somewhere. It also enters no new directory while the list cannot be used.

**Fix:** In both cases a request that would end a line waits, and the status warns of it. Keeping the unreadable directory out was rejected: it may be a synced one, and releasing it would send the file after all.

**Cost:** With a directory that can never be read, such a release waits until the member leaves that out. The folder reports it as a failure anyway.

**Test:** `tests/sync/test_left_out.py`, `test_in_random_trees_releases_take_turns_and_end_no_line_over_what_is_unseen`, and `tests/sync/test_withdrawn_lines.py`, `test_a_line_does_not_end_while_the_list_holds_back_new_directories`.

**Another tester found two more ways.** A directory that is passed over for its name was not counted as unseen. And a waiting release outlived the member's listing its file again, so it sent a later secret.
Any directory with a problem now counts, and a list that names a waiting release's path ends the request. The tests are `test_nor_while_a_directory_is_passed_over_for_its_name` and `test_listing_a_file_again_ends_its_waiting_release`. Both fail without their fixes.

**Further costs.** Releasing 200 directories with a line each took 31 s against 2.7. If 0.4.0's command is used on a folder that this release syncs, a release of a name that is decomposed on disk does nothing, and must be repeated with the new command.
