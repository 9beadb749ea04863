# A colleague who removed a line from the list got the member's new files

**Found by:** a review of the threat model.

**How it showed:** A colleague emptied `.tenfoldignore`. The member then made `new.key`, and it was sent.

**Cause:** Only what a line had already left out was remembered.

**Fix:** A device keeps each list that a fetch or a colleague's deletion has weakened. A new file that such a list names is
kept out just before it would be added, so the colleague's own files still arrive. Releasing one ends that line.

A tester of this fix found that it also kept out conflict copies, edits that beat a deletion, and files that were renamed and saved.
Those are now sent. The last was at first any new file of a pass in which a synced one of that line had gone, which leaked.
It must now have about that one's size, and its directory or its name. A new file that fits that is still sent. The member's own
change of the list now also ends a line. And a directory's line no longer holds inside a directory that came from the grid: a commit
there sent its refs without its objects.

A second tester found that a new file was sent as a conflict copy, if a colleague's took its name. That copy is now kept out, unless the
process is killed between renaming it and its next pass.

**Cost:** After a line is removed on purpose, each other device must release one file for it.

**Test:** `tests/sync/test_withdrawn_lines.py`.
