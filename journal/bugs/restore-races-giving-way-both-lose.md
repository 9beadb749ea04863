# A restore that met a save lost files, and the save was refused too

**Found by:** an independent tester of names and the trash.

**How it showed:** A restore succeeded with 9 of 12 files. The others were gone for good, and the save that needed their room failed.

**Cause:** Of a removed tree with a colleague's files, the saver's own were deleted one directory at a time. That does not edit the
tree's entry in the trash, so a restore could succeed halfway through, and the deleting then stopped short.

**Tried in vain:** Hiding the files in all directories, checking once that the tree is still removed, and only then deleting them
or putting them back. A restore then still succeeds while files are hidden, and they come back only if the saving device goes on.
The test below failed with it.

**Fix:** The deleting in parts is undone. An entry gives way whole, by one edit of its trash, or not at all.

**Cost:** A removed tree with several members' files keeps its space until it expires or is emptied, so
`bugs/colleagues-directory-pins-my-trash.md` is open again.

**Test:** `tests/members/test_giving_way.py`, `test_a_restore_that_meets_a_refused_save_brings_back_the_whole_tree`. The case that
first showed it passes on real processes.
