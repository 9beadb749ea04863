# What a synced folder checks before it acts

## The problem

In 0.3.0 a step trusted three things that the plan had seen: that a cap's file was in the share, that a local path led
through the same directories, and that a database without a journal was whole. Each failed in ordinary use. A device
deleted ten files that a colleague had moved to her private tree. A bind mount went away, and its files were deleted
everywhere. A `-wal` from a mount was played into another copy of its database.

## Is it still in the share?

| Option | Why not |
|---|---|
| Read only the file's own directory, as before | A directory that is moved takes its names along |
| Have every move announce itself | Moves by 0.3.0 would not, and a hint can be late |
| Trust a check for a second | The second in which someone moves a directory out and writes to it is the one that matters |
| **Read the whole chain of names for each step, in parallel** | Chosen. It adds one round trip before a save or a fetch |

A first pass over 500 small files in 11 directories, with ten servers on the same busy machine. Medians of three.

| | Sending | Reads for checks | Fetching | Reads for checks |
|---|---|---|---|---|
| No checks | 4.1 s | 0 | 2.7 s | 0 |
| Steps that ask at once share a read | 6.0 s | 933 | 2.9 s | 310 |
| And a read that has to queue waits 30 ms for more | 4.7 s | 569 | 2.9 s | 260 |

One queue for all directories would share more, but a directory out of reach would hold up every step. Home lines were not measured.

No save spans two files, so a move between the check and the save still lets that save through. The check after it keeps the
edit in the share too.

When the path leads to another directory, 0.3.0 merged with that at its next start. Noticing sooner would have made that
worse: move `team` away, make an empty one, and the folder fills it. So it merges only if the old directory is deleted or closed.

## Mounts

A bind mount from the same disk has the same device number. Treating every directory with a new inode as suspect would hold
back `rm -r build; mkdir build`. So the mark comes from `statx`, and is kept in the identity, which leaves the record's format as it
was. A mount that 0.3.0 synced is known from the first pass that sees it. Refusing to enter bind mounts would have
stopped folders that work today.

## Databases

Taking SQLite's shared lock while reading would make a program with no busy timeout fail its commit. Asking whether a write lock
is held, between two readings that agree, proves as much. The header cannot tell: in a first transaction, page 1 is written last.

Leaving out side files was not enough. A mount's checkpoint writes its pages over whatever a folder has saved meanwhile, so the
folder also waits for the mount's lease.

## An edit's time

Setting it in the directory would add a save to each edit, and a fetch could come between the two. So it is the version's
own time, which 0.3.0 devices show too. That holds microseconds, from 1970 on.

## A save that may have been undone

If the grid has the last agreed content in a new version, an unanswered save either never arrived or was undone. Nothing that
the device has can tell. Sending it again overrides a colleague, and dropping it may lose an edit, so it becomes a conflict copy.

## What the histories found

`tests/sync/histories.py` makes changes on real folders, also between a plan and each of its steps. `HISTORY_SEEDS=0:100` runs more.
Its first twelve seeds found three faults that remained after the work above.

| History | Fault |
|---|---|
| A conflict, in which the loser was executable | The winner got that bit on one device, for good |
| A save just after another device's was refused | It needed a second version, which had the present time |
| A conflict on a conflict copy with no ending | The new name was split inside the date |

A wrong guess: a first test of memory maps passed on 0.3.0, because sending a file syncs it, and the next write then changes its
time. The fault needs a page that is dirty but was not sent.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Attempts, and the record of the last agreement

A change can reach the grid and never be recorded, and would then pass for a colleague's. So each save, addition, move, removal of a tree and
change of mode is first noted on disk as an *attempt*. If the grid then shows its effect (for a file, exactly the content that was sent), that
counts as agreed, also if a colleague happened to make the very same change. Anything else is a colleague's edit, and stays, even the last agreed content. An attempt is
forgotten once the two sides agree on its path, so it has no claim on later changes.

The third tree is an SQLite database in the folder's `.tenfold-sync`, so the two are unmounted, copied and restored
together. It also holds the attempts. It has names and hashes, but no cap. If it is lost, both sides are compared again. An interrupted upload
[goes on](../docs/design.md#repeating-an-interrupted-upload) as that of `put` does.

Whatever is recorded of the folder has been synced to its disk first, so a power cut leaves the record behind the files and never ahead.
A backup can leave it on either side. `copies.py` tells a copied or restored record from the folder's own, and then forgets each path
that differs from it. It marks the other rows as *unproven* until both sides agree on them again, and the planner sends an unproven path that the grid lacks. A log that does not fit the database is dropped. The record names its directory by the storage index, and holds for another only if that one's header
[says](../docs/format.md) that `unshare` made it from this one.

Nothing tells the first changes of a slow emptying or restore from the member's own, so they are made undoable (`undoing.py`). A save that may be a
restore's first uploads the version that it replaces, into the trash. The record has hashes of each path's earlier contents for that.
The device's own folder notes what was sent to the trash lately, by hashes (`recent.py`). It also notes what was sent of a new file that was still
being written, so that the whole file replaces that part even if the record is put back in between (`unfinished.py`).

A file that a step removes or replaces first waits in `.tenfold-sync/replaced`. Its name there says whether the grid can give it back (`following.py`), so a last copy reaches the bin (`bin.py`) even after a kill.

A tree that has left the folder goes to the trash in one step (`trashing.py`). It is compared with the record before and after, and put back
if it differs. After a kill, the next pass makes the second comparison.

### What a step checks

A cap works wherever its file is moved. So each step reads every name that leads to its file, from the alias down, all at once
(`share.py`). A fetch does that after it has chosen the version. A save or an addition does it before and after, and is recorded only if
both find the names. An upload of over 1 MiB also asks before it takes effect. A file that leaves a share between the last check and the save is closed, and refuses that save. The sweep also visits
the directories above the synced one.

On the disk, each directory on the way must have the inode that the scan saw. A mount's root has a mark in its identity, so the record
knows of a mount that has gone. Only Linux 5.8 and later give that mark for a bind mount.

A database was scanned between transactions if it has no write lock now, and the same stamp (`databases.py`). No lock is taken for that, so no
program is kept waiting. While a database is renamed or replaced, Linux holds up any program that opens it, and if one does, the change is undone. On the grid, the mount's [lease](../docs/format.md#a-mounts-lease) stands for the lock, for a minute after its last renewal. A read cap finds it through the file's header.
A folder only reads leases, so as not to fetch in mid-transaction. Before it saves, renames or deletes a database it *claims* it, by a mark in the
header that keeps mounts from ever writing it (`frontends/sides.py`). If mounts have claimed it first, the folder forgets the path, and so fetches it again.
Before it renames a directory, it asks for the lease of each database there that has a side file. It watches each `-wal` on the grid, to say when it lacks commits.

A save also reads the register of a file that has several names. If that has changed, all directories are read again first, so that a new hard link is known.

### Watching, and the status

Only what is synced is watched, and a lost notice causes a full scan.

Beside the database, `left-out` has the last lists of all directories, and the path, identity and short hashes of the first lines of each thing that they have left out (`leaving_out/`).
It is on disk before any step is taken, and the device's own folder has a copy, without those hashes, in case of a restore.
`status.json` is replaced when it changes. `health.json` is written over in
place every 10 s, so it needs no free space, and `--status` believes a running process only while that goes on.

## Details that the manual leaves out

A change normally arrives in about a second. With over seven shared directories in your folder, those that changed least recently are asked in turn, one every 10 s.

A change that was made by a file's bare cap, with no path, has to be searched for. That takes up to 20 s in a folder of 20 files, 90 s for 100, and 7 minutes for 500.
In a larger folder, the 150 that changed last are still checked every 7 minutes, and the rest at about 2,000 an hour. `--once` checks every file, at about 5 kB each.

The local folder is watched, and also scanned every 5 minutes, or every 30 s on macOS and network disks. On FAT, exFAT and Windows, times can hide a write, so each start reads every file.
