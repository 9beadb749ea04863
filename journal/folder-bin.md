# A synced folder never erases a last copy

## The problem

Four scripts on real processes showed that release 0.7.0 deleted local files on weak evidence. Each failed three times of three.

| The member | 0.7.0 |
|---|---|
| Restores a backup of the folder, to get back files that have left even the trash | Erases them again, prints nothing, and exits with 0 |
| Stops syncing in the app, clears up one side, and adds the folder again | Says "Nothing is deleted", and follows both sides' deletions. With a tight quota a directory was gone for good in 3 s |
| Moves the folder to a slow disk while it is synced | Deletes three of 76 files at the new place, and gives others new caps |
| Switches a repository to a branch with other files | Takes that for an emptied folder, and fetches the old branch back. Nothing is lost, but git cannot switch back |

The first three have two causes. The folder assumed that whatever the grid deleted is in a trash, and it believed a record that no longer described the folder's past.

## What goes to the bin

| Option | For | Against |
|---|---|---|
| Keep a last copy in place and report it, as 0.7.0 did in shares | It never expires | The folder stays red until someone acts. It needed a guess about whether a share is being freed, and kept files that had only been unshared and renamed. It did nothing for replaced versions |
| Bin everything that is removed or replaced | No request, and it also covers a trash that is emptied later | A notebook of 50 MB that is saved 100 times a day takes 40 GB in eight days. Deleting files would free no other device's disk |
| **Bin what the grid cannot give back** | An ordinary deletion or save takes no disk | One more round of requests for each replaced file, and a read for each removed one |

The third was built. The sizes in the second row are arithmetic, not measurements. Its gap is that a trash can be emptied after the folder has looked. That is a member's decision, or the work of stolen keys, which is for the servers to outlast.

"Can give back" means that this member can reach that very version. The first idea was to ask by the storage index whether the file still exists. That says yes for a file that a colleague has moved into a private directory, and for any file behind a read cap, so the folder follows the path's names through directories and trashes instead. Any failure counts as no.

For a replaced version, `history()` would be the plain call. It fetches every header, up to 1,024, and looks at each file that has been renamed over the name. The folder asks only for the holders' lists of ids, beside the download, so the fetch takes no further round trip. Two wrong guesses showed in tests:

- A file that another is renamed over was expected to keep its identity in the directory. It gets the newcomer's, so the old version is in the old file's list. That file may be a pointer, or deleted.
- A link in the member's trash was taken as a way to its files, although their owner had removed them too.

### A limit for busy files

History keeps only the last in-place edit of each hour, and a read cap opens none. A database of 100 MB that a mount commits to every 10 s would so put 36 GB an hour in the bin. One version an hour would have been simpler, but loses the second of two quick overwrites of a small document. So one path gets 60 versions or 100 MB an hour, and beyond that the newest replaces the one before. A version that is only the start of the new one is not kept at all. Removed files have no limit, and nothing is erased early to make room: a fetch waits instead.

## A record that proves no deletion

Forgetting the whole record is the simplest merge. But each file that a colleague has edited since the backup would then become a conflict copy, and each renamed directory would be uploaded again. Noting in memory which paths the grid lacks would not outlast a kill between the first scan and the first read of the grid.

So each row is marked as unproven, in one commit, and the mark goes when the two sides next agree on that path. It takes the place of `may_be_last` in the row. The price is that a folder which is copied to another disk brings back what a colleague deleted while it was on its way. A link that has gone is the exception: its files are kept out, and not saved as the member's own.

A record counts as left behind if the app has stopped or added its folder, or if this device has never used it. The record lists the devices that have, so a disk that two computers share is merged only once.

For a slow move, filing the notes of recent deletions by the grid's directory was proposed. Two folders of one directory would then share a file. Instead the record names the notes of its last place, and a copy takes from the trash those of them that it has. That also gives restored files their old caps.

## Git

"A folder that has new files has not been emptied" would cure the case, and would also end the guard whenever a program writes its log just after `rm -r *`. "`HEAD` differs from the record" fails if `HEAD` is sent before the deletions, which wait for a second or more. The rule is therefore for repositories only: it has new files, or `HEAD` is no older than the last change of a name at the top.

## What else was tried

| Trial | Result |
|---|---|
| The disk is pulled, the process restarts, both sides change, and the disk returns; also through a symlink | Right already |
| A running folder is moved, and a symlink is left in its place | It never became synced again, since the top is watched without following links. The top is now resolved at each opening |
| A file of 6 MB moves between two running folders, with a quota of 10 MB | If the upload was refused before the other folder had trashed the file, it was not tried for half an hour. A device's folders now tell each other of removals |

## What was deleted, and what stays

The bin replaces `check_not_last`, the guess about freeing, the list of shares, the guess that an old record's directory may be a link, and the in-memory set of what only a backup had.

The waits before a deletion is sent, and the copy that a suspected restore puts in the trash, stay. They protect the grid from the folder, and the bin protects the folder from the grid. History could replace that copy once every file has history and no recent version gives way.
