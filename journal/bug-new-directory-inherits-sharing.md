# A new directory took over a renamed one's cap

**How it showed:** With `sync` stopped, a member ran `mv accounts accounts-2026; mkdir accounts` and put salaries there. The auditor who had the
old directory's cap lost the 2026 files and could read the salaries. With a pass between the two commands, all was well.

**Cause:** The planner sought the sources of moves only among paths that were gone, because editors save a file by reusing its name. No editor saves a directory so.

**Fix:** A directory whose identity shows elsewhere *vacates* its old name first, on either side. Ordering the moves by what each waits for was considered, but
a swap, or a move into the directory that has taken the name, has no order. So one that cannot go straight to its new name gets a spare one, and the ordinary rules
move it on from there.

**Failed attempt:** The spare name was at first a hash of the identity alone. Seed 229 of the planner's model found a directory that had to vacate that very name, for ever. It is now the first free one.

**A guard:** FAT numbers its inodes anew at each mount, so two directories of one age can swap identities. If more of a directory's files are still under the old name, with new
identities, than under the new one, it has not moved.

**The first fix was too narrow.** It covered only an old directory that was still in sight. An independent tester got the same leak by `rm -r accounts; mv private accounts`, by moving
the old one to a left-out name, and by moving it out of the folder. Those now vacate too, to a name like `accounts (replaced 3f9a)`, from which the ordinary rules remove
them, or keep a colleague's edit. Taking every new identity for a new directory would end the sharing at each `git checkout` or restore, so a newly made one that has
one of the old names counts as the same. So does any newly made one on a disk whose identities do not last.

**Cost:** A shared directory that is deleted, made anew and filled only seconds later is no longer shared. The folder warns of that.

**Test:** `tests/sync/test_reused_names.py`, with 300 random series of renames and kills.
