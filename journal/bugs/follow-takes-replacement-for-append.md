# No fix is possible: `follow` takes a replacement for an append if it keeps the last 32 KiB in place

Found by a reading of the journal.

**How it showed.** A `replace` whose content has the old file's last 32 KiB at the same offsets, and more after them, is followed
as an append.

**Cause.** Take a file A+T, and replace it by B+T+N, with B as long as A. Overwriting A by B in place and appending N gives the
same bytes in the same chunks. `follow` must go on after the second, as the manual says and a test holds. A follower may see only
the last version of either.

**Fix.** None. Marking replacements in the header would end the followers of a synced folder's growing log, which it sends by
`replace`.

**Tried in vain.** The follower compared all earlier bytes, and not only the last 32 KiB. The expected failure below then passed, and the test of the other side failed,
as the cause predicts: the two histories gave versions with the same size, chunks and sections. It also has to read the whole file for each version.

**Test.** `tests/simulation/test_follow.py`: `test_it_goes_on_after_edits_that_leave_the_end_in_place` holds the other side, and
`test_a_replacement_that_leaves_the_end_in_place_ends_it_with_an_error` is expected to fail.
