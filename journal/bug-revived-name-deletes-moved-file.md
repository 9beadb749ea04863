# After `revive`, removing a leftover name deleted a file that lived elsewhere

**Found by:** an independent tester of the operator's tools.

**How it showed:** A revived directory lacked a move, and emptying its trash deleted the moved file.

**Cause:** The old entry still owned the file.

**Fix:** In part. After a revival the member's trees are read, and a file that two rows own becomes a hard link. An expected file
gets its name. If the other name is not under an alias, or the cap that was given, it is not found, and the tester's script, which
uses two bare caps, still shows the loss. Having each move leave a mark was tried and taken out: servers ration claims on unknown
files, so a large restore would have held up the member's other saves. Making every old entry a link, or a doubtful name, would
stop `rm` and `unshare` from working in every revived tree.

**Cost:** `revive` reads all of the member's directories at its end.

**Test:** `tests/members/test_reviving_trees.py`, `test_a_name_that_had_been_moved_away_does_not_own_its_file`, which is expected
to fail where the name is out of reach.
