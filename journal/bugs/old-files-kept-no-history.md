# Overwriting a file from before history destroyed it

**Found by** a review of the project's documents and journal.

**How it showed.** With history switched on, `put` over an older file left nothing to go back to, unless its member had run `history --on`.

**Cause.** Holders can keep only chunks that were sealed for history, and no save sealed an old file again.

**Fix.** An edit that would change such a file's bytes first saves a resealed copy of the base, which stands for it, and then runs again. Later edits wait behind it, as they do for room in the quota.
A rename over the file does the same before it decides, and a directory before a name in it changes. A time before that copy gives it, with the warning that a file without history gets.
The grid's own small files opt out where they are opened, so no header has to tell them apart.

**Found by attacking the fix.** A mount took the copy for a colleague's save, `follow` took it for a whole save, and `--at` called the file younger than it was. Each has a test.

**What is left.** Devices of 0.6.0 still overwrite for good. A file that has rotted is overwritten without a copy, or it could never be replaced. A follower of a file with insertions ends with an error when it is sealed again.

**Cost.** The first overwrite, however small, downloads and uploads the whole file, and fails if that does. `history --on` pays that ahead of time. Appends pay nothing.

**Test.** `tests/versions/test_first_overwrite.py`

**Undone, and open again.** With it, an old file that had lost one chunk could no longer be edited or replaced: two tests of `cluster/test_rot.py` failed in most runs. An independent tester of the fix also found that `tail -f` stops when a log is sealed again, and that a small edit on full disks never ends.
Its tests went with it, and the expected failure in `keepers/test_open_limits.py` is back.
