# Erasing missed what was moved within the tree meanwhile

**Found by** an independent tester of the operator's tools.

**Seen.** With one move by another device during the command, `history TREE --forget` (9 of 50) and `trash empty TREE` (21 of 40) exited with 0 and left the old text.

**Cause.** Each acted on one walk, which misses what goes from a directory that it has yet to read to one that it has read. `history --on` had the same fault, and so had the search for former keys before a cap is given out.

**Fix.** They walk again until two walks have read the same versions, and act on all that any walk has met. After four walks they go on with a warning, since a colleague who keeps adding files must not block them.

Another tester restored a directory during `trash empty`, and what lay in its own trash survived. So the emptying starts again if a directory that it was to delete still exists.

**Cost.** Two walks instead of one, and four while the tree keeps changing.

**Left.** Something that dodges all four walks is still missed, with that warning. Sealing the tree, as `unshare` does, would save every directory and refuse colleagues' moves. `ls -r` and `check -r` still make one pass, as `find` does.

**Tests.** `versions/test_moving_trees.py`.
