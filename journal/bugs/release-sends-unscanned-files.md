# A release sent the member's other files, if no pass had seen them

**Found by:** an independent tester of the synced folder.

**How it showed:** `*.key` was withdrawn. Between two `--once`, the member made `bank.key` and released a colleague's `public.key`. Both were synced.

**Cause:** The line ended before the scan, so nothing noted `bank.key` as kept out.

**Fix:** A line ends only after a full scan that began after the request, and that the line still governed.

That alone kept out a file that was made just after a release on a running folder, so the command now waits up to 10 s for such a folder. Comparing the file's times with the request's was rejected: saving an older secret makes it look new.

**Cost:** A release takes one more scan. While the folder is stopped, a file that is made after a release needs its own.

**Test:** `tests/sync/test_withdrawn_lines.py`, `test_a_release_sends_no_other_file_that_no_pass_has_seen_yet`, and the model in `tests/sync/test_left_out.py`.
