# A folder's killed move left a directory with two names

**Found by:** an independent tester of the clients, as a lead. An independent tester of the synced folder reproduced it.

**How it showed:** A folder was killed before the last step of a directory's move, and a colleague renamed the new name before it restarted.
The directory then had two names for good, and every deletion inside it was refused.

**Cause:** The folder looked for its unfinished move only at the name that it had asked for. Finding nothing, it moved the old name again.

**Fix:** If a directory whose move was begun has a second name, the move is finished to there. Both sides have then moved it, so the grid's name holds,
and the folder's directory is kept as a copy.

**Still open:** If the colleague has moved it back beside its old name, that goes to the trash, where it still counts, so deletions inside stay refused.
Renaming one name onto the other failed: within one directory a rename takes no stamp, so the name counts as taken. A final removal was
rejected, since it would delete the directory if the other name went meanwhile. Nor does a folder finish a move that another device was killed in.

**Failed attempt:** The folder searched the trashes of its tree, and a name that it found there did not count. An independent tester of the synced folder found that this missed a name inside
a removed parent. Worse, the trash does not look into a directory that has two names. So one that a folder had deleted file by file was listed with size 0, and `trash restore` brought it back empty, with exit 0.
A refusal is better than that, so the search was taken back. `tenfold trash empty` ends the refusal.

**Test:** `tests/sync/test_races.py`, `test_a_killed_move_leaves_one_name_although_the_new_one_is_renamed`. Its last case is expected to fail.
`test_a_deleted_directory_whose_old_name_is_in_the_trash_can_be_had_whole` shows what the failed attempt broke.
