# After `revive`, removing a leftover name deleted a file that lived elsewhere

**Found by:** an independent tester of the operator's tools.

**How it showed:** A revived directory lacked a move, and emptying its trash deleted the moved file.

**Cause:** The old entry still owned the file.

**Fix:** After a revival the member's trees are read, and a file that two rows own becomes a hard link. An expected file gets its
name. For a new name that is out of reach, the move's own register is the trace: its key now follows from the old entry, and servers
remember it after it is deleted. A revived entry that has one becomes a link.

**Tried in vain:** A further file as a mark of each move. Servers ration claims on unknown files, so a large restore would have held
up the member's other saves. Making every old entry a link would stop `rm` and `unshare` from working in every revived tree.

**Cost:** One round trip more for a move or `ln`. `revive` reads all of the member's directories, and asks twice for each name in a
revived one. A move that died after making its register, and was lost too, leaves a link whose file only `rm CAP` frees.
There is no trace if 0.4.0 made the move, or if every server that had the register lost its disk as well.

**Test:** `tests/members/test_reviving_trees.py`, `test_a_name_that_had_been_moved_away_does_not_own_its_file` and the three after it.
