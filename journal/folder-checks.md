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
