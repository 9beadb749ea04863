# A directory was released as a file if 0.4.0 had written the request or the status

**Found by:** an independent tester of the synced folder. [An earlier fix](release-ends-other-kinds-lines.md) had caused it.

**How it showed:** A list of `*`, `!*/` and `build/` was withdrawn. 0.4.0's `sync --release build` ended `*`, and a later `id.key` was sent. With 0.4.0's status, the new command refused to release `build`.

**Cause:** Neither gives a kind, and no kind meant a file.

**Fix:** A request names either kind. Where a request or a status has none, the disk tells. If the thing is not there, such a request ends no line.

**Test:** `tests/sync/test_withdrawn_lines.py`, `test_a_directory_is_released_as_one_with_the_status_and_the_request_of_release_040`, and `tests/sync/test_left_out.py`, `test_in_random_trees_releases_take_turns_and_end_no_line_over_what_is_unseen`.
