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
them, or keep a colleague's edit.

**So was the second.** To spare `git checkout` and restores, a newly made directory counted as the same if the old one was empty or they had a name in common. That was a guess: an emptied
drop box, or a `README` in both, still gave the new files to the old readers, and only if no pass had come between.

| Option | Verdict |
|---|---|
| Ask for more names in common, or equal contents | Still a guess. A private directory may begin as a copy of the shared one |
| A new identity ends only directories whose cap was asked for | It would save uploads. But that mark is set on a best effort, a reader of the parent can pass on a cap without it, and a file's cap leaks in the same way |
| A new identity is always a new directory (**chosen**) | The planner needs no names or marks, and the result is that of a pass in between |

**What the guess had hidden.** Some disks change the identity of a directory that stays, and the names in common had covered for that. macOS moves a birth back when an earlier time is set, which the
folder does itself after a fetch, so two Macs would have replaced each other's directories. Overlayfs and SMB renumber. `identities.py` has these rules, which were tested with imitated identities only.
A copied folder has new identities throughout, so its record drops the old ones. Otherwise moving to a new laptop would upload everything and end all sharing.

A scan of single names, and each step's last check, compared only the inodes of the directories above. ext4 gives a new directory the old one's inode at once, so they now compare the birth too.

**The rule at first lost data,** as an independent tester found. After `rm -r p; cp -a backup p`, with 6 MB of a 10 MB quota in use, the old tree went to the trash as one entry, and gave way
to its own upload with the newer work in it. Moving equal files across would save the upload, but the old readers have their caps. So those now go to the trash singly and first, and
the rest is spared like a kept version: until the member works on, or for an hour. After that it is ordinary trash, as it would be had a pass come between.

**The third answer.** Where every directory may have a new identity, none stands out: on FAT, on disks without births, and in a folder that is copied or loses its record before the next pass.
There "not known to be another" had counted as "the same", and the leak stayed.

| Option | Verdict |
|---|---|
| Take them all for new | Ends all sharing at each mount or write |
| A marker file in each shared directory | Litters the member's tree, makes `rmdir` fail, and `cp -a` hands it to a private copy |
| Hold every directory in doubt | A move to a new laptop would ask about thousands that nobody else can read |
| Hold those that are shared, and ask (**chosen**) | The mark is enough here: whoever passes on a cap without it can read the parent, and so the new directory too |

Deletions are held as well as additions. Otherwise a new directory with one file in common would soon hold "exactly what was synced", and be taken for the old one. An empty one proves nothing, so its doubt
is kept in the record, and comes up with its first file. An exact copy under the same name is accepted, since in a copied folder every directory is one. On a disk without births, a shared
directory with no untouched file of its own needs a release after each new name. Windows was not at hand, so its rule (a birth shows nothing) is untried.

**Cost:** A directory that `git checkout` or a restore makes anew is uploaded again, and is no longer shared by its own cap. The folder warns of that. The old one is in the trash, with any newer work.

**Test:** `tests/sync/test_reused_names.py`, with 300 random series of renames and kills.
