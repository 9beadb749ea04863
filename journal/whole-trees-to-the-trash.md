# A deleted tree goes to the trash in one step

**The problem.** Two trials on real processes. After `rm -r` of 400 files in a synced folder, with the device suspended for 310 s meanwhile,
`trash restore` brought back 370 and said nothing. And a shared directory that was deleted in a folder came back under a new cap, which shut out every colleague.

**The cause.** The folder removed a tree file by file, at about 40 a second, and deleted each emptied directory for good. The restore had to guess
from times what belonged together.

| Option | Result |
|---|---|
| Label each removal with the time at which the folder found it | Not built. It cures the first trial only, and keeps the guess |
| Send only shared directories whole | Not built. A folder cannot know that nobody has a cap |
| Send any tree whole if all of it is to go | Chosen |

**A colleague's edit must still win,** and no save of a directory can depend on the files below it. So the tree is compared with the record, trashed, and
compared again, and it is put back if it differs. A file's removal did the same already, but a tree's comparison takes longer, so a kill between the removal
and the second comparison matters more. The removal is therefore noted as an attempt, and the next pass makes that comparison. A save that lands later still is
unrecorded on the colleague's folder, whose check of names fails, and so beats the deletion there.

The planner decides as before, and then puts one step in the place of all removals under a directory that is to go. If anything under it is changed, skipped or
being moved, the rule applies to each subdirectory instead. 16,000 random histories of the planner's model, with kills, converge and lose no content.

**A slow `rm -r`** is still followed in several steps. At first the restore grouped those by the trash's pause of 5 minutes, and an independent tester saw a draft
come back that had been deleted earlier on purpose. The record now notes when the folder began to follow a deletion, and the tree's entry carries that time. A deletion ends when
no name has left the *folder* for 30 s, so a sleep or an outage while it is being followed does not part it.

**Cost.** Two reads of each file, as before, and one save in place of one or more for each name. A colleague who syncs the deleted directory by its own cap
keeps it until the trash is emptied, as after `tenfold rm -r`. Before, their files vanished one by one.

**Tests.** `tests/sync/test_trash.py`. The outside case `folder/restore-after-pause-is-partial` waits until some of the files have gone and others have not, a state that no
longer exists. `test_a_tree_leaves_the_grid_in_one_step_so_no_pause_can_part_it` and the two after it take its place.
