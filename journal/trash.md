# A trash that 0.3.0 can live beside

## The problem

A removal freed the file at once, and a synced folder carried it to every device. The trash had to serve colleagues in one
directory, give way to the quota, and survive devices of 0.3.0, which refuse to list a directory that has a row in an unknown state.

## Options

| Where removed names are kept | For | Against |
|---|---|---|
| Held rows in the directory itself, for 30 days | One save, and nothing new can leak | `tidy` of 0.3.0 takes a long hold for a wrong clock, and frees it. Readers of the directory see the removed names. Every listing grows with a month of removals |
| One trash for each member | Expiry and the quota are one listing | Ann cannot restore what Bob removed, nor reach it when it is her quota that is full. `unshare` cannot find it |
| A visible `.trash` at the top | No new format | A directory does not know its top. Read caps and 0.3.0's synced folders would get it all |
| A second file beside each directory, and a list of those for each member (**chosen**) | 0.3.0 and read caps never meet it. It moves with its directory | Two files must stay in step. A directory that has had a removal costs 6 to 10 kB more. `usage` walks the trees |

The first three were ruled out by reading 0.3.0's code, and were not built. The list is there because 0.3.0 can delete a directory without
knowing of its trash, and so that expiry needs no walk.

## Decisions inside it

- **`rmdir` still deletes the directory.** Moving an empty directory to the trash would let a racing `touch` succeed into it. So only its
  trash is kept, as an entry of the one above. That also makes a tree that `rm -r` took apart on a mount restorable by path.
- **Restoring is an ordinary move,** which already survives being cut off. Its first form removed the trash's entry when it found the name in place.
  Two racing restores then lost the tree: the other move saw its source gone, and undid itself. The stamp is now cleared first.
- **`unshare` moves no entry between trashes.** Every order of two saves left a moment with one file in both, where the one would expire after
  the other was restored. The copy gets a row that leads to the old trash instead, in the save that makes the copy.
- **Replacing is a save.** A file that another is renamed over becomes a pointer, so keeping its content would need a copy at each of an editor's saves.
- **"Moments" is known only to the process that made the name.** Entries and headers have no time of birth, and the time of the last save would
  throw away an old file that was just edited.
- **Only a hard link's last name is kept.** git and mail programs link and unlink every file, and a name in the trash would keep their counts at two.
  At first any other token in the register counted, and one that a killed move had left made a removal final. Moves now have tokens of their own kind.

## Making room

The first form repeated a refused edit unless a later one had been saved. With 50 appends of 30 kB in flight that failed in each of three runs: the next append
needed one chunk less, and fitted. Later edits now wait behind the refused one. Saves that are refused together share one search of the trash (`40e3e93`), which was not timed by itself.

## Cost

Ten local servers, on a 32-core machine that was busy with other work. 200 files of 100 bytes in 20 directories; medians of three, in turn.

| | 0.3.0 | With the trash |
|---|---|---|
| `tenfold rm`, the first in a directory | 0.25 s | 0.30 s |
| `tenfold rm`, later ones | 0.26 s | 0.28 s |
| `tenfold rm -r` | 1.62 s | 0.28 s |
| `rm -r` on a mount | 2.94 s | 2.74 s |
| Restoring what that removed | | 6.3 s |

In the simulator, `remove()` returns after one round trip, where it took two. The command waits until the name is in the trash and its row is dropped.

## What a trial found

- **Tokens of their own kind were not enough.** A killed `ln`, or a killed move of a file that had once been linked, still made the next removal final. Keeping every
  hard link's name in the trash would be simplest, but such a name blocks `unshare` and keeps a cap from following an editor's save. So the register now lists which
  names are known to exist, and any doubt means the trash. That costs `ln` one more save. The test cuts both commands off at every step: four of its six cases failed before.
- **A clock that was 90 days ahead emptied the trash, and one that was behind made its removals expire at once.** Servers now tell their time in `Usage`.
  The label could not be corrected instead, since every session that files a row must come to the same name, and asking first would add a round to `remove()`.
- **A save was still refused with room in the trash, in about 1 run of 50.** A smaller edit followed the version that settles a refused one, fitted, and so barred its repeat. Nothing follows such a version now.

## Every case, as of 0.6.0

A removed entry first becomes a held row whose key ends in a label. Half a second later it is added to the trash under the label and
its name, by an edit that finds the row still there. Restoring drops the row, and is then a [move](../docs/design.md#moving). The row of a symlink or link has
the key of a file that is never made, and the entry in its `digest`.

| Removed | The trash gets |
|---|---|
| A file, symlink or link; a tree, by `tenfold rm -r`; a file that a symlink or link replaces | its entry, with the letter `r`. The caps work until that is deleted |
| An empty directory, or a tree that a synced folder removes | its entry, with `e`. An empty one refuses new names until it is restored |
| A journal or write-ahead log that SQLite or DuckDB itself removes on a mount, under its lock on the database | its entry, with `s` |
| A hard link whose file has another name in use | a link to the file, with the register's number in `former_register`. It does not count as a name, and [gets a copy](../docs/format.md#registers) if the file ends |
| A name that the same process made in the last 5 s, such as a journal | nothing, unless it has replaced another, was renamed, has an earlier time, or anyone else has saved to it. Only the version that was seen is deleted, and a later one goes to the trash |
| A file that `tenfold mv -f` replaces | a copy under a fresh key, made before the rename, since its own [caps stay with the name](../docs/design.md#a-name-keeps-its-cap). Nothing if it is empty. The copy may pass the quota by 1 MB, provided that you are at most 0.5 MB over after the move. Only your own file that never had a hard link counts as freed by that. If that is not enough, the trash gives way as for any save, but not the same command's other copies. If it cannot be made, nothing is moved. An edit that comes after it is kept as a [conflict copy](../docs/design.md#a-name-keeps-its-cap) |
| A version that a synced folder replaces by what [may be a backup's](../docs/synced-folder.md#nothing-is-lost) | a copy under a fresh key and a conflict name. If the quota has no room, the save is refused. Unless the file has an older time, its label's four digits are `ffff`, and it gives way before any other entry |
| A file that is overwritten in any other way, or replaced by a rename through any other front end | nothing: that is a save |

An entry with the letter `c` leads to another trash. `unshare` gives the new trash one named `.` that leads to the old one, and then moves that to fresh keys like the rest of the tree.
Releases up to 0.5.0 deleted an empty directory, and left such an entry. It is restored as a new directory.

### Restoring

A restore only adds names. A directory comes back with its key, so its caps work again. If another directory has its name by then, its names are moved into that one.
Nothing is taken out of a removed directory that still has another name, or whose cap was handed out and whose name is free. It comes back whole instead.

A directory with `e` or `c` comes back with the names that were removed from under it since `began_us`:

| Removed | `began_us` is |
|---|---|
| By one program on a mount, such as `rm -r` | when that program listed the directory |
| By a synced folder | when it began to follow the deletion. It cannot tell a slow `rm -r` from two commands, so a file that you deleted up to 30 s before its directory comes back too, without a notice |
| By separate commands or calls | the first of the removals that had no pause of 5 minutes between them. The first restore records it |

The restore names everything that it leaves in the trash. `--all` brings that back too, except logs with `s`: beside its database, a spent log would undo later commits. Such a log is restored only by its own path.

| Date | Taken from |
|---|---|
| The label's, which orders removals | the remover's clock, if two of seven servers are within 2 s of it; otherwise the middle one of theirs |
| The start of the 30 days, in `ctime_ns` if that is over a minute after the label's | the later of the remover's date and the servers' at filing. Nothing is filed while too few answer |
| Their end | both the expiring device's clock and the servers' |

So nothing expires early unless a device and four of the seven servers are wrong at once. A fast clock keeps its removals for longer.

What is in the trash can still be saved to, by its cap or by a program that works in it. So the remover records a `fingerprint` of the names, sizes and times of saving under the entry,
which takes one read for each file. An entry that no longer matches does not expire or give way. After its 30 days it gets its name back, or a conflict name if that is in use or it has `s`.
So does one that could not be read at its removal. One from an earlier release is judged by the dates of its files. One that cannot be read now stays, and so does a directory whose own trash has something that is not due.
Each file is checked again by the save that deletes it. For that, a discarded row keeps its fingerprint, and one edit gives each of a directory's names such a row.
Inner trashes go the same way, up to the removal at `judged_us`. What is saved meanwhile comes back with the directories that lead to it, though the rest of the tree may have gone.

### Giving way

When a save is refused for quota, the device reads the listed trashes, and those under its aliases and the caps that it was given. It deletes
the oldest entries that are charged to the file's owner, each whole, and saves again. If they would not be enough, it deletes none.
On more than ten servers the deleted files can still be counted for 3 s. A save that is refused in that time waits it out, and is tried again before any more is deleted.
It passes over an entry if anything under it is another member's, has one of this member's aliases, is being saved or saved into, or is a directory with another name.
A hard link counts only with its last name. Restoring and filing delete nothing: they may pass the quota by 1 MB.

A file with [history](../docs/history.md#space) that had its name a day ago gives way only if its versions can stay, for `restore --at`. Meanwhile its row's ending starts with `history`.
Its entry then stays in the trash unlisted, so that emptying erases them. A tree that was removed whole, or a hard link, is passed over for that day.

Beyond that 1 MB there is no room for a trash, and the rows stay held. They are listed, can be emptied and give way, but are restored only once someone with room has filed them.
A member who is refused because the trash is charged to a colleague takes its cost over.

No path leads to the trash of a directory that release 0.3.0 deleted or unshared. Until it expires, `tenfold tidy` prints its read cap to each member who has put something there,
and `cp -r` copies from it. In the copy, a name that its label makes too long is cut to 255 bytes.

## The rules, as of 0.8.0

A removed entry becomes a held row whose key ends in a label, and is then filed in the trash. Its caps read it until it is deleted there.
The letter is `r`; or `e` for an empty directory or a synced folder's tree, `s` for a database's spent log or a temporary file, and `c` for an entry that leads to another trash.
A file that the same process made in the last 5 s counts as temporary. It gives way first, and skips the trash if it is empty or a spent log.
Overwriting is a save, and its earlier version is in [history](../docs/history.md). The trash gets a file that is [replaced without its caps](../docs/design.md#a-name-keeps-its-cap), and a copy of what `tenfold mv -f` or a synced folder's suspected restore replaces.

### Saves in the trash

A cap does not lead to its file's name. So every file and directory that goes to a trash gets a *notice* in its header before the removal returns. Such a file refuses edits,
and such a directory refuses new names, with exit code 4. A restore gives the name back first, and then lifts the notices. Either costs one save for each file.

If the command is killed in between, its row still says what is due, and the next writer who looks there finishes it. An entry is deleted only as it was removed. If a save came before the notice, or the remover could not read it, [expiry](../docs/design.md#the-trash) and `trash empty` give it its name back, and it does not give way.
`tenfold trash restore PATH` also lifts a notice from something that has its name.

Files get notices once the grid has the feature `protocol-6`. A hard link that keeps another name gets none. On a revoked member's file none is posted or counts, since that save would take over its cost.
On a mount, a program can go on writing to an open file that was removed through that same mount, as on a local disk.

### Restoring

A restore only adds names. A directory comes back with its key, so its caps work again, and with the names that were removed along with it.
The restore names what it leaves. `--all` brings that back too, except spent logs, which would undo later commits, and temporary files.
A database comes back with its log, unless it has been saved or replaced since that was removed. If the database has been renamed, history must show that the log was its own.
If a newer directory has the name, the old names are moved into that one, but never if it is shared or a link: rename it first.

### Expiry

Entries expire after 30 days, by both the device's clock and the servers'. One that was saved to meanwhile gets its name back instead.

A member's list of trashes, with the secret `H("trashes", member's secret)`, has a link to each one that they have added to. Its name is the
directory's index in hexadecimal, and its time that of the oldest entry. Entries expire at a removal, hourly in a process that keeps running, and in `trash list`, `usage` and `tidy`.

### Giving way

When a save is refused for quota, the device reads the listed trashes, and those under its aliases and the caps that it was given. It deletes
the oldest entries that are charged to the file's owner, each whole, and saves again. If they would not be enough, it deletes none.
It passes over what is another member's, or in use. While an entry is out of reach, no newer one goes. A file with [history](../docs/history.md#space) that had its name a day ago gives way only if its versions can stay. Servers hold a deleted file from before today, so at the owner's ceiling only today's give way.
Restoring and filing may pass the quota by 1 MB.

## Details that the manual leaves out

If a save to a file that still has its name is refused as being in the trash, `trash restore` mends that, and the error says so.

`trash restore` brings a database back with its log, unless the database has been saved since. If a newer directory has taken the name of the one that is restored, the old one's names are moved into it. That is never done if the newer one is shared or a link, so the member must then rename it first.
