# A synced folder

## The problem

On a mount, every program waits for the network. In 0.2.0, `git status` on 750 files took 8 s, an edit with no network
was an I/O error, and a save silently replaced a colleague's. None of that can be mended inside a mount, because the
program is waiting for the answer. So programs work on the local disk, and a separate process carries changes both ways.

The shape is from Dropbox's "Testing sync at Dropbox" (2020): three observed
trees, no stored list of work, a planner that is tested alone. The figures are in [the manual](../docs/performance.md#synced-folders).

## Hearing of changes

A save never touches its directory. An idle device may keep 20 connections and send two requests a second. Only the
last design was built. The others' costs follow from two counts in the simulator: a read is 10 requests, and a watch
is 17 every 25 s.

| Design, for 500 files on 900 servers | Connections | Requests a second | A change arrives |
|---|---|---|---|
| Watch every file | about 900 | 340 | At once |
| A new message that watches many files on one server | about 900, or over 100 if one holder of each were trusted | 36, or over 4 | At once |
| Touch the directory at each save, and watch directories | Up to 10 for each directory | 0.7 for each | At once, but every save of any program costs two |
| Read each file in turn | 10 at a time | 2 | 42 minutes |
| **One change log, and a sweep that asks one holder** | 20 | 1.8 | A second, or 7 minutes if unannounced |

"A few minutes" is therefore met only up to a few hundred files. Beyond that, two requests a second cannot cover the folder
unless one request covers many files, and a server holds only one in 90 of them.

The log could have had a name in the directory. That gives readers its cap for nothing, but `ls` would show it and `rm` of an
empty directory would fail. A key derived from the directory's *read* key would let any reader fill or delete it. So the key
follows from the write cap, and the directory's header carries its read cap.

## Paths or ids

Dropbox names nodes by id. Here the trees are by path, and ids only find moves. Editors give a file a new inode at every save, so
a name that is still in use must be an edit whatever its inode says. A swap of two names is then two edits, which is safe.

An inode number alone is wrong evidence of a move: ext4 gives a deleted file's number to the next new one, and that
private file would have taken over a cap that had been shared. The identity is the number and the time of birth.

## Where the database is

In the device's folder, it would outlive an unmounted, restored or half-copied folder, and each of those would need a guess.
Inside the folder, it goes wherever the files go. The price is that it may hold no caps, so a start lists every directory.

## What the random histories found

The planner was written with "do it, then record it" for every step, on the argument that a crash between the two only
makes both sides look changed. That was wrong three times, each time in fewer than one history in a hundred.

| History | Fault | Now |
|---|---|---|
| A move is done but not recorded, and the old name is used again | The move was repeated for ever | It is repeated only if both names lead to one file |
| A local file is removed because the grid's went. The device dies. The grid's comes back, as by a directory's move | The device took its own removal for the member's, and deleted the file everywhere | A deletion is recorded before it is followed |
| Another file is fetched over the name. The device dies. The first file turns out to have moved | The fetched content was sent as an edit of the first file | The path is forgotten before its file is replaced |

After that, 20,000 histories of 350 to 650 events passed. The whole engine, killed at random on a real grid, found nothing
further in 16 seeds, six of them with servers killed too. Rereading found two more: `revive` and `unshare` both look like deletions from outside. A revival
is now marked in the header, since a first try, which looked for a version with no parent, lost the evidence at the next save.

## Replacing a local file

Checking the file and then renaming over it loses a write that comes between, and every later write of a program that
has it open. So the old file is swapped into `.tenfold-sync`, and deleted only when it is closed and still has the known
content. Linux tells whether anyone has a file open for writing, through a read lease. Copying a file aside before
sending it would cost 2 GB of disk for a 2 GB file; hashing each block twice proves the same.

## Libraries

`watchfiles` was taken for its asyncio interface, and `pathspec` for git's patterns. Both were later replaced: see
[left-out.md](left-out.md) and [folder-status.md](folder-status.md).

## Syncthing in the field

A first configuration, written by hand, made Syncthing lose one side of a conflict. That was the benchmark's fault: a missing
`maxConflicts` means none. It now starts from the configuration that Syncthing generates. Its first save of the notebook
sent 43 MB in both runs, and later ones 0.27 MB; the cause was not looked for.
