# A folder's killed move left a directory with two names

**Found by:** an independent tester of the clients, as a lead. An independent tester of the synced folder reproduced it.

**How it showed:** A folder was killed before the last step of a directory's move, and a colleague renamed the new name before it restarted.
The directory then had two names for good, and every deletion inside it was refused.

**Cause:** The folder looked for its unfinished move only at the name that it had asked for. Finding nothing, it moved the old name again.

**Fix:** If a directory whose move was begun has a second name, the move is finished to there. Both sides have then moved it, so the grid's name holds,
and the folder's directory is kept as a copy.

If the old name went to the trash instead, as when the colleague moved the directory back beside it or removed it, it still counted, and deletions stayed refused.
Renaming one name onto the other failed: within one directory a rename takes no stamp, so the name counts as taken. A final removal was
rejected, since it would delete the directory if the other name went meanwhile. So the folder now searches the trashes of its tree, and a name that it finds there does not count.

**Cost:** Before it refuses such a deletion it reads every directory and trash, at most every ten minutes. While both names are in the trash, `trash list` does not show what was
removed inside, though `trash restore` finds it by its path.

**Still open:** A folder does not finish a move that another device was killed in. The two names are then in use, and a deletion would show under both, so it is refused until one is removed.
It also stays refused if that name's trash is outside the synced directory.

**Test:** `tests/sync/test_races.py`, `test_a_killed_move_leaves_one_name_although_the_new_one_is_renamed` and the next two, of which the last is expected to fail.
