# An unrelated file is taken for a copy of a left-out one

**Found by** an independent tester of the rule for copies (`copy-of-a-long-left-out-file-was-sent.md`), which has bred it.

**How it showed.** A new file was kept out, and named in the status, because its only longer line was that of a left-out file which had just changed.

**Cause.** Of a left-out file's former content the folder has only its marks: hashes of up to 16 lines, without comments and short lines. A new file with the same marks counts as a copy. After a start, any left-out file may have changed.

**Why it stays.** Adding a comment to the left-out file, copying it and rewriting it leaves the same disk as writing an unrelated file does. The two tests below run both histories on real processes, and the folder holds the file back in each.
Whatever lets the one in sends the other, which has every longer line of the secret. A hash of the exact former start would do just that.
Undoing the rule would bring back a leak in plain use, where this costs one `--release`.

**Test.** In `sync/test_limits.py`, `test_so_does_a_copy_of_a_version_that_no_scan_has_seen` passes, and `test_an_unrelated_file_with_the_same_longer_lines_is_no_copy` is expected to fail.
