# `replace_in` emptied the file when `commit` ran its function again

Found by an independent tester of saving.

**How it showed.** After a colleague's save, `commit` with `replace_in(draft, open_file)` succeeded and left no bytes.

**Cause.** The first run left the file object at its end, and the second took that for an empty input.

**Fix.** `replace_in` always puts the position back. A pipe is refused the second time.

**Cost.** `replace_in` with a pipe now fails, with nothing changed, if another device got in first.

**Test.** `tests/simulation/test_drafts.py`: `test_replace_in_reads_its_file_object_again_when_a_rival_got_in_first`.
