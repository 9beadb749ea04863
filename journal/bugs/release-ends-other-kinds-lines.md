# A release ended lines that did not name the thing

**Found by:** an independent tester of the synced folder. [An earlier fix](colleague-makes-left-out-file.md) had caused it.

**How it showed:** A colleague emptied a list of `private*/` and `*.pdf`, and shared the file `private-beta.pdf`. The member released that, and their later `private/tax.txt` was sent.

**Cause:** A release named only a path. If only the grid had it, the lines for both kinds were ended. A symlink to a directory counted as a directory too.

**Fix:** The status says which kept-out things are directories, and the request carries that kind. Asking the grid at the next pass was rejected: a colleague could change the kind after the member had looked.

**Test:** `tests/sync/test_withdrawn_lines.py`, `test_releasing_what_only_the_grid_has_ends_no_line_for_the_other_kind` and the next.
`tests/sync/test_left_out.py`, `test_in_random_histories_a_release_lets_in_one_thing_and_ends_only_its_lines` checks releases against a model.
