# Moves that keep everything in the tree

## The problem

In 0.3.0 five places decided whether one directory lies inside another, mostly by the path that they were given. Links and
aliases defeat a path. `mv projects shortcut/` moved a tree into itself, WebDAV deleted both ends of a `MOVE`, and two moves
into each other through aliases dropped both trees. The race tests had missed it because they used plain paths, and spared
just that race from being cut off. With links, aliases and cuts, 13 of 40 random histories in `test_move_races.py` fail on 0.3.0.

## Where a directory is

Only the last was built.

| Option | Why not, or why |
|---|---|
| Each directory records its parent | It gives a shared directory's holders something of the private one above, a hard link has several, and 0.3.0 would not keep it true |
| A lock for each tree | Nobody knows the top of a tree that they reached by an alias, and a lock that expires makes clocks decide |
| Read up the path where both ends share a root, and down otherwise | Unsound. The one that reads down can miss a directory that the other moves meanwhile, and the other's path ends below it |
| **Add the expected row, then read down** | The row that is added last sees the whole ring. It needs no new field, and a dead mover's row is simply given up |

The path is still read, for another purpose. A directory that is reached only by a link has no counted name above it, so only the
path shows that moving the link's holder into it would cut it off. Clearing the stamps on the path also stops a 0.3.0 device's move.

Two moves that see each other's rows may call both off. Letting the higher token win would make the loser wait for a mover that may be dead.

## Removing beside a move

`rm -r` emptied a directory from the bottom up, after one look at its register. A mark on the entry could have kept movers out,
but a dead remover's mark must be taken over, and the remover cannot check the mark and edit the child in one save. Going from the
top down needs no mark: the register already decides between a removal and a new name. It also removed code.

An empty directory is still deleted before it loses its name. There the mark does work, because a mover can stop a dead or slow remover
by saving the directory. The first try counted the new name before reading down, to look for the mark at the same time. A mover that died in
between then left a counted ring, which the race tests found at once.

## Work that is finished late

The save that ends a replaced file has to know whether the file changed after it lost its name.

| Option | Why not, or why |
|---|---|
| Compare the two files' times | A wrong clock would lose the edit |
| Always keep the old text when another process finishes | Every killed editor would leave a copy |
| Use the version that the session last saw | Free, but a save over a file that a colleague had edited earlier would leave a copy |
| **Ask for the sequence number during the rename** | One round trip |

A changed file could have been given a name as it is, with no copy. But its cap would then stay with the conflict for ever, and
not with the name that was shared.

## Leaving a shared tree

Taking the caps back means copying everything, and a rename must send no content and need no room. So `mv` says that `unshare` is
needed. Saying so at every move would teach people to ignore it, hence the mark on directories whose cap was asked for.

## What it costs

Round trips are from the simulator. The time is one run on a busy machine, with ten servers on loopback.

| | 0.3.0 | Now |
|---|---|---|
| Rename over a file: the first time; later | 3; 4 round trips | 4; 5 |
| Move a directory that has no others in it | 9 | 12 |
| Move one with five levels | 8 | 15 |
| Move one with 101 directories on three levels | 8 | 20 |
| `tenfold mv` of 1,011 directories | 0.3 s | 3.0 s |

Looking for a remover's mark is one round trip of each move. Reading the trashes is 1, 1 and 6 of them, and 0.5 s. Without that a directory could be moved, through
an alias, into one in its own trash.

The random histories passed with 640 seeds in memory and 34 on the real client in the simulator; the suite runs 40 and 4.

## A folder finishes its own move

Random histories on three running folders with kills (20 seeds) left one stuck for good: a directory's move was killed with both names, and the folder
tried to finish it by removing the old one, which was "not empty". Removing it recursively would lose the tree if another device's same move were undone at
that moment. So the folder stamps the new name and repeats the move.
