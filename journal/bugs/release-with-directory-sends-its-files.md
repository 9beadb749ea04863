# Two releases at once sent a file that neither named

**Found by:** an independent tester of the synced folder. [An earlier fix](release-sends-unscanned-files.md) had missed it.

**How it showed:** `drafts/` and `*.key` were withdrawn. The member released `drafts` and a colleague's `public.key` before one pass. Their `drafts/bank.key` was sent.

**Cause:** Both lines ended after one scan, which had not entered `drafts`.

**Fix:** Requests for directories go first, in the order in which they were made. Each that ends a line is followed by a scan before another line ends. That is at most one more scan for each line.

Entering the directory before its line ends was rejected: if it holds something unreadable, the release would be [put off](release-over-unreadable-directory.md) and taken up again without end.

**Test:** `tests/sync/test_withdrawn_lines.py`, `test_nor_one_in_a_directory_that_is_released_with_it`, and `tests/sync/test_left_out.py`, `test_in_random_trees_releases_take_turns_and_end_no_line_over_what_is_unseen`.
