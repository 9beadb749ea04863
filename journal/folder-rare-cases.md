# The synced folder in rare cases

[The manual](../docs/synced-folder.md) gives the rules that a member meets. These were decided for the rarer cases.

## Races, kills and restores

| What happens | What it does |
|---|---|
| Both renamed one file or directory, differently | The first name holds. The other device's copy gets a conflict name |
| One side moved something, and on the other something else has taken its name | That stays where it is, and the moved one is sent or fetched anew |
| Someone moves something out of the directory | It is removed from the folder, and never read, changed or deleted in its new place. An edit that you had made stays in the directory |
| You move something out of a shared directory inside the folder | The status warns that it needs `unshare`, until that is done or the command restarts |
| One side edited or added what the other deleted | The edit stays, with the directories that lead to it |
| It is killed, or gets no answer, while it changes the grid | It first finds out whether that change arrived. So whatever you have deleted, renamed or edited since is followed, with no conflict |
| It is killed while it puts a fetched file in place | Whichever version the folder is left with counts as unchanged, so it causes no conflict |
| A file changes while it is read | Nothing is saved, and it is read again |
| The system does not tell whether the file is open: on macOS, on a network disk, or if it is another user's | The replaced file is kept in `.tenfold-sync` until the machine restarts, or for 30 days. If it is written to, it comes back as a conflict copy |
| A program writes at the moment its file is replaced | That version comes back as a conflict copy |
| A mount inside it comes or goes, or a directory cannot be read | It is reported, and nothing under it is synced or deleted until that is undone. If the mount point is removed, its files are fetched |
| Every synced file is gone from the folder, hidden ones apart | Nothing is deleted, and they are fetched again. A file that had only just arrived need not be gone yet, and is fetched again too if it goes within 30 s. To delete the last files, use `tenfold rm` |
| The folder was copied or restored, with its `.tenfold-sync` | What it lacks is fetched, and not deleted. A file that differs from the copy's record is compared with the grid's, so it may become a conflict copy. FAT cannot tell a copy from a new mount, so there that goes for files that are older than the record |
| `.tenfold-sync/synced.db` is damaged | It says so, and syncs nothing until that is restored or deleted. Both sides are then compared |
| `tenfold revive` has brought back an older tree | What that lacks is sent again, and a newer file stays as a conflict copy |
| The command names another directory than last time | It is refused |
| The path no longer leads to the directory, or its cap is taken back | It stops, and the folder stays. After `unshare` it goes on, with the new cap or a path that leads to that. If a release up to 0.4.0 ran `unshare`, the new directory counts as another |

Any other deletion is followed everywhere, into [the trash](../docs/design.md#the-trash), after a second. A deleted directory goes there whole, so one
`tenfold trash restore` brings all of it back, shared as before. That includes what you deleted from it just before, with no pause of 30 s. If a colleague has changed something in it, that stays, and the rest goes.

In case the folder is being emptied, a deletion waits
while left-out directories shrink, and for up to a minute while names come and go there. Once a fifth of the folder has gone, and at least five names, it waits until no more have gone for 30 s, for up to five minutes.
In case a backup is being restored, a file that gets an older time waits until the folder is quiet, for up to a minute.

A slower emptying or restore looks like your own work at first, and is followed. It is undone when the last file goes, or `.tenfold-sync` is put back:

| What was followed | What happens then |
|---|---|
| Deletions | They come back from the trash. So do your own from just before, unless you have edited, made or moved a file since, or the backup has them. Putting back a content that its path has had does not count as that. An emptying also counts only from the last new file's arrival |
| A save that may be a restore's: the file has an older time or an earlier content, or is being written anew and is still open | The version that it replaced went to the trash first, under a conflict name. It is put back, or becomes a conflict copy if you have worked on since, or the file no longer has what the backup has |

If a file that was deleted since the backup is on the grid again with only the start of what the backup has, as after a restore that was killed and run again, both are kept. The whole has the name if this folder sent the start, and otherwise becomes the conflict copy.

What came before a pause of over an hour stays in the trash. So does everything, if `.tenfold-sync` is not restored.
Keeping a version uploads all of it, also after an editor's undo or a `git checkout`. If your quota or disk has no room for that, the save is refused, and is tried again
until there is. A file can always be emptied: its copy then follows the save, or becomes a conflict copy if that fails. `tenfold put` overwrites the version without a copy. Removed files give way for a copy only if the file has an older time. Earlier copies do in any case.

A kept version stays in the trash for 30 days, unless a save needs its room. One that was kept for a file without an older time then goes before any other entry.
None gives way to the folder's own saves while it could still be put back: until you have worked on, or an hour has passed with nothing sent to the trash.
What a restore has deleted gives way like any other trash. If it has made a whole directory anew, that is uploaded again. The old one's unchanged files give way for it, and the rest is spared like a kept version.

A file with a new time, and a content that this folder does not remember at that path, is a plain edit. A folder that was ever synced by 0.4.0 may
not remember all of them. So there each file's first save after the upgrade to 0.6.0 keeps the version that it replaces, unless it only appends.

A save that got no answer cannot be told from a new edit if a
colleague has changed, restored or deleted that file since. So the file stays, or gets a conflict copy.

**A database belongs either to synced folders or to mounts.** It changes sides only by being copied.

| The database | Belongs to |
|---|---|
| Was made in a synced folder | Folders. Mounts open it read-only |
| Was made on a mount, or changed on one under 0.5.0 | Mounts. Folders only fetch it, between transactions |
| Came in another way, such as `tenfold put`, or a folder before 0.6.0 | The side that first saves it. A folder also takes it by renaming or deleting it. A mount takes one in WAL mode as soon as a program that has it open for writing reads it |

| In a folder, with a mount's database | What happens |
|---|---|
| You change it | Yours becomes a conflict copy, and the original is fetched again |
| You rename or delete it | It is fetched again, with a warning. The new name stays, as a copy. Use the mount, or `tenfold mv` or `rm` |
| You rename a directory above it | That waits while a program has it locked |
| Its `-wal` on the grid holds commits | It is listed as waiting until a program on a mount closes it |

Reading a folder's database in WAL mode on a mount leaves an empty `-wal` and a `-shm` on the grid. If the database is then renamed or deleted, folders fetch the empty one. Both can be removed.
A `-wal` there that holds commits is another database's. The status says how to save and remove it.

On macOS and on network disks, and for another user's file, the system does not tell whether a database is open. One in WAL mode is then sent, but
never replaced, renamed or deleted. To get the grid's version, close its programs and delete or move yours.

## Directories

| | |
|---|---|
| Files and directories | With their times, and whether they are executable. A directory's time travels when it is new or a program sets it; a name that comes or goes changes it on each side, as on any disk. Equal files that the first pass merges keep their own times. A new one also gets the mode, less the umask. A replaced one keeps its owner, group, mode (less setuid and setgid) and, on Linux, its ACL and extended attributes |
| Renames and moves | Stay renames on the grid and on other devices, so nothing is sent again and caps keep working. If a file's old name is in use again, as after an editor's save, that is an edit of it, and the new name is a new file. A directory takes its caps along even then, and may have a name like `plans (being renamed 3f9a)` for a moment |
| A directory that is deleted, and whose name another takes at once | The old one goes to the trash with its caps, under a name like `plans (replaced 3f9a)`. The new one and its files get new caps, whatever it holds, just as if a pass had come between. That includes one that `git checkout` or a restore has made anew. `sync` warns if a cap in the old one was ever asked for. The old one stays under that name if a colleague has changed something in it, or if it holds a link or something that is left out. To keep a directory shared, empty it instead, or share the one above |
| A shared directory that may be a new one | The folder cannot always tell: on FAT, on Windows, on a disk that keeps no times of birth, in a copy of the folder, after `.tenfold-sync` was restored or deleted, and in a first merge. If a cap of the directory or of a file in it was asked for, it then sends no change there, and says so. Rename it if it is new, and otherwise run `tenfold sync --release DIR`. It does not ask while the directory holds exactly what was synced |
| Hard links | As separate files. If the grid has one file under two names in the directory, an edit gives its name a file of its own. An edit does reach a name outside the directory |
| Another disk mounted inside | Reported, and not entered. Sync it as a folder of its own. From a bind mount of the same disk, changes are sent but not fetched |
| Another synced folder inside | Left out, with a warning. So a shared directory can be synced inside `~/Tenfold`. If you delete its `.tenfold-sync`, it stays out until you release it |
| Sockets, pipes, and the device's own folder | Left out, the last even after a rename. A directory that holds the device's folder does not follow a rename on the grid |

## Things that are left out

| What happens | What it does |
|---|---|
| Two members change the list at once | Its conflict copy counts as a list too, until someone merges and deletes it |
| Someone takes a line out of the list on another device, or overrules it | The line still holds here, both ways: what it names is kept out, also if it is theirs. Releasing one such thing ends the lines that name it, and then all of theirs arrive. Your own need a release each, if they are there when the folder takes the release up: at once if it is running, and otherwise at its next pass. A restore of a backup from before you removed a line can make that line hold again in this way |
| You release several things before a pass | Directories go first, in the order of their release. What is in one stays out if a line that still holds names it |
| You release something while the list or a directory cannot be read, or a name is a Unicode twin | If that would end a line, it waits, with a warning, until that is mended or left out. A directory whose name cannot be synced is not read. Listing the thing again ends the wait |
| A line makes no sense | It matches nothing, as in git, with a warning |
| The list is a symlink, unreadable, or over 250 kB | Nothing new is sent from its directory until it is mended, here or elsewhere. The rest goes on |
| You move something synced to where it is left out | It stays on the grid, and waits until you move it back or either is deleted. The same goes for any other place from which nothing is sent, except the desktop's trash. If it is also saved there by renaming before the next pass, it is known as the one file there that has its name and about its size, and was made since its old directory last changed |
| Something is left out while it is being uploaded | The upload is dropped |
| A left-out file is saved by renaming, and renamed again before the next pass | A running folder sees that, and it stays out. Otherwise a new file is kept out if it starts with half of the same lines (one or two count only if they are much of it, or two are all that there were), or is beside a vanished one and has its name and more, such as `.env.old`. A name that is a plain word counts only as a whole word: `log.1` has `log` in it, and `blog.md` does not |
| On FAT, exFAT, NFS or overlayfs, or in a copy of the folder, something that was left out vanishes | It may have been renamed. What is new and resembles it, such as a directory beside it, is kept out |
| A file loses one of the temporary names above, as when a download ends | It is synced. One that your own line named needs `--release` |
| A directory that holds something left out is deleted elsewhere | It stays here, unless that is only a `.DS_Store` or `Thumbs.db` |

## A directory in doubt that is renamed

A member who was asked whether a directory is the shared one of its name, and who renamed theirs, moved the colleague's files along on the grid. They had been fetched into it meanwhile. Fetching nothing while the question is open is not enough: a file that both sides had, with equal contents, may be recorded before there is anything to ask. So a directory that leaves the folder while in doubt is also forgotten, with all under it. The grid's is then fetched, and the renamed one is sent as new.

## Finer rules, as of 0.8.0

The manual leaves these out, since a user need not know them.

- A save that the quota has refused is tried again sooner once any folder of the device has deleted something.
- Equal contents are no conflict. A file that changes while it is read is read again. What someone moves out of the directory is removed from the folder, and never touched in its new place.
- In a folder that was copied or restored, what this device had just sent to the trash comes back from there, with its caps.
- Once a fifth of the folder has gone, deletions wait until no more go for 30 s. A slower emptying is undone when the last file goes. A save with an earlier content, as after `git checkout`, also copies what it replaces to the trash.
- The bin takes a file if the grid does not answer. It takes no empty file, symlink or skipped file, and no version that is the start of the new one.
- An SQLite database is sent from a copy if commits come fast. A directory with several names in the folder is synced under only one.
- A restore from a colleague's trash ends the warning about their deleted directory. A shared directory is also in doubt if it has taken another's name on the grid.
- A line that someone else removes from a list still holds on this device, until something that it names is released. A copy of a left-out file is kept out if its first 16 KiB are unchanged.
- The built-in list also has `.#*`, `#*#`, `.~*`, Tenfold's unfinished downloads, and rsync's of a left-out file.

## Details that the manual leaves out

Restoring a backup into the folder looks at first like deleting and changing files. So once a fifth of the folder has gone, deletions wait for up to five minutes, and a file that gets an older time waits up to one.
Before such a file is saved, the version that it replaces is copied to the trash, which takes a whole upload and room for it.
Restore `.tenfold-sync` along with the rest, and the folder undoes what it took for your work. Otherwise, or if the restore paused for over an hour, fetch your newer files from the trash.

If `.tenfold-sync/synced.db` is damaged, the folder says so, and waits until the member restores or deletes that file.

If `tenfold revive` has brought back an older tree, the folder sends what that lacks, and keeps a newer file as a conflict copy.
