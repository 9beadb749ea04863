# A colleague who removed a line from the list got the member's new files

**Found by:** a review of the threat model.

**How it showed:** A colleague emptied `.tenfoldignore`. The member then made `new.key`, and it was sent.

**Cause:** Only what a line had already left out was remembered.

**Fix:** A device keeps each list that a fetch or a colleague's deletion has weakened. A new file that such a list names is
kept out just before it would be added, so the colleague's own files still arrive. Releasing one ends that line.

A tester of this fix found that it also kept out conflict copies, edits that beat a deletion, and files that were renamed and saved.
The first two are now sent. So was the last, but it looks like a deletion and a new file. Letting through any new file of such a pass
leaked, and so did letting through one of about the same size. It now stays out. The member's own change of the list also ends a line.

A directory's line at first held for each new file in a directory that came from the grid, so a commit there sent its refs without its
objects. Syncing that directory whole let a colleague get its files by making it. Now the directory itself is kept out, on both sides.

A second tester found that a new file was sent as a conflict copy, if a colleague's took its name. That copy is kept out, and this is
noted on disk before the rename.

[A later fix](colleague-makes-left-out-file.md) replaced these rules: the line now holds on both sides.

**Cost:** After a line is removed on purpose, each other device must release one file for it, and each directory that was kept out by then.

**Test:** `tests/sync/test_withdrawn_lines.py`.
