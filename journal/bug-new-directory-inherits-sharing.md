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

**Not changed:** A directory that is deleted and made anew between two passes keeps its cap. `git checkout` does that, and on some disks any write changes a directory's identity.

**Test:** `tests/sync/test_reused_names.py`, with 300 random series of renames and kills.
