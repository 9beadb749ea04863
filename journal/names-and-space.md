# Keeping names, files and quota in step

## The problem

In 0.1.0 every doubt was settled towards leaking space. Ctrl-C during `rm -r` of 250 files left about 220 stored, charged
and nameless, and so did removing both names after `ln`. A leak here is for good, because the only copy of a file's key
is its entry. And each deleted file cost its owner 6 kB for ever, so SQLite's journals filled a 2 MB quota at update 330.

## Where to write down what is under way

These were compared on paper. Only the last was built.

| Place | Why not, or why |
|---|---|
| The device's folder | Free, but lost with the device. Kept only for a file that has no name at all, until its cap is printed |
| Servers list a member's files, and a sweep frees those with no name | A bare cap is a legitimate file with no name, and deleting needs the file's key |
| A journal on the grid for each member | It cannot change in the same save as the name. After a crash nobody can tell "never named" from "named and since moved". Each command would also need ten more connections |
| Delete the file first and the name second | No record is needed and nothing leaks. But a racing move is left naming a deleted file, a replaced file has no name to keep, and `rm` waits for three round trips |
| **A hidden row in the directory** | It changes in the same save as the name, and any member's device can finish the work |

The price is one more save before an upload, and that a directory which nobody visits again keeps its rows until `tenfold
tidy`. An empty file or directory avoids both by taking its name first. That does not work for content: whoever found
the name and no file would have to choose between showing an empty file and killing a live upload.

A hidden row sorts next to its name and is shorter than the entry. The first plan put all hidden rows on the first leaf,
where every session would see them. That leaf could split, and a member who is over quota could then not remove anything.

## Counting names

A move hands ownership from one directory to another, so for a moment both or neither have it.

- A pointer from each entry to the other would give a shared folder the write cap of a private one.
- A commit record in a third file makes a move atomic in two round trips, but nobody knows when both sides have read it
  and it can go. It also does nothing for `ln`.
- **A register of tokens** serves both, since a move is a link and a removal. A count would not do: taking one off twice
  after a crash deletes a file that has a name. A move takes five saves instead of four, and three more in the background.

With counted names a move that loses a race can be undone, which 0.1.0 could not risk, so its `ConflictError` is true.

Two things went wrong on the way:

- I meant a deleted register to say "one name is left, and it owns the file". A slow session that still held a discarded
  row would then have deleted the survivor's file. A deleted register now means that nothing is left to do, and the
  survivor's entry is changed first.
- I judged it too rare to matter that a token could be added after a sweep had taken it out. The seeded interleavings
  found it within 100 seeds (`mv a/x e/` against `rm e`). Such a token is now listed as negative.

`tests/members/test_directory_races.py` cuts 16 commands off before and after each of their saves, and races 18 sets of
commands. It passed with 1,000 seeds; the suite runs 80. On the real client in the simulator, seven devices in turn die
while their last messages reach only some servers, and another must bring usage back to one empty directory on all ten:
24 seeds passed, and the suite runs 3.

One leak is left by design: directories that hold hard links to each other in a ring keep each other alive. `ln` does
not count a name that would close a ring, and `mv` refuses to close one, but two devices can still do so at the same moment.

## Deleted files

The header that marks a file deleted has to stay. Without it three servers that come back from a long absence would offer
three shares of a signed version, and the file would be readable again. Expiring it would need a time after which no old
version counts, and repair must accept old versions for ever.

So it stays, and is no longer charged. An allowance of so many deleted files was rejected because it runs out one day,
which is the same fault later. Servers bound the rate instead: a million deletions at once, and then five a second. An
abuser can add about 300 MB a day to a grid of ten servers, until the cooperative revokes them.

## Repeating a copy

`cp -r` of an unchanged tree compared each file with the grid's by hashes, and saved an empty version and the entry.
Trusting size and time, as rsync does, would skip a file that was changed and had its time put back. The entry now holds
16 bytes of the content's hash, valid for one version, so a repeat reads the local file and asks for one header.

## What it costs

`python -m bench.field commands --easy`: 1,400 small files in 57 folders, 40 ms from 30 servers, with a 20 Mbit/s uplink.
One run of each, on a busy machine. The last column also has the device's cache and standing claims.

| | 0.1.0 | Hidden rows, a file at a time | And in batches of 32 |
|---|---|---|---|
| `cp -r` up | 26.1 s, 52 MB sent | 32.9 s, 55 MB | 23.3 s, 52 MB |
| The same again, unchanged | 27.3 s | 2.8 s | 2.7 s |
| `cp -r` down; again, unchanged | 8.6 s; 8.2 s | 5.9 s; 3.2 s | 6.7 s; 3.5 s |
| `rm -r` | 31.6 s | 10.8 s | 8.8 s |
| One `put` under a new name | 0.59 s | 0.72 s | 0.63 s |
| One `mv` between directories | 0.87 s | 1.23 s | 1.16 s |
| One `rm` | 0.69 s | 0.82 s | 0.76 s |

I guessed that the directory's saves were a third of what an upload sends, and that batches would bring it to 40 MB. They
saved 3 MB. What they gained was time: the uplink now stays full, at 18 Mbit/s. Going faster means sending less for a small
file than 37 kB, most of which is whole 4 KiB chunks and ten signed headers.

A single command is slower than it was, because it does its clean-up before it exits.

## Each operation's saves, as of 0.6.0

So a key is in a directory before its file takes any space, and stays there until the file is deleted. While the file
has no name, the key is in a *hidden row*, which listings leave out. `rm --final notes` goes like this:

1. One edit turns the entry `notes` into a hidden row marked *discarded*. The name is gone.
2. The file is deleted.
3. The row is dropped, along with the directory's next edit or half a second later.

If the device dies after step 1, the next process with the write cap that lists the directory, or uses a name near that
one, sees the row and does steps 2 and 3. It may belong to any device or member. `tenfold tidy` visits a whole tree for
that purpose.

| Operation | Saves, in order; the one in bold is the moment at which it takes effect |
|---|---|
| Make an empty file or a directory | **Add the entry**, marked *new*; make the file; clear the mark |
| Upload a file | Add a hidden row, *expected*; upload; **turn the row into the entry** |
| Move a file or tree to the trash | **Turn its entry into a held row**; add it to the [trash](../docs/design.md#the-trash); drop the row |
| Replace a file, or remove it for good | **Turn its entry into a discarded row**; delete; drop the row |
| Remove an empty directory | Mark the entry *closing*; **mark the directory as emptied**, if it is still empty; take the entry to the trash. A final removal deletes it instead |
| Remove a tree for good | **Turn its entry into a discarded row**; empty each directory from the top down, 256 names at a time; drop the row |
| Rename within a directory | **One edit** |
| Move to another directory | Mark both rows; **[give the verdict](../docs/design.md#moving)**; rewrite the rows |
| Rename over a file | Mark both rows; **[point that file at the new one](../docs/design.md#a-name-keeps-its-cap)**; rewrite the rows |

A process renews all its rows in a directory by one save, every 5 s. Where that save takes more than a quarter of a second, it renews
them less often, and asks for up to 5 minutes in place of 15 s. Otherwise renewals would take a tenth of a 1 Mbit/s line.

Clocks only decide when another process steps in. Discarding an expected row and giving it its name are both edits of
one directory, so only one of them succeeds: a wrong clock can cost an upload, but never a file that has a name.

If the maker of an empty file or a directory fails, it sets the entry's `until_s` to 1, deletes the file unless someone else has made it, and then drops the entry.

An error that says "not applied" (exit codes 2, 3 and 4) means that no name has changed. A `cp -r` that is refused midway, as for its quota, says instead that some files were copied. A failure after the bold step,
or part of the way through a tree, is reported as "outcome unknown", and the command can be repeated.

## Finer rules of the commands, as of 0.8.0

The manual leaves these out, since a user need not know them.

- A cap may be given in either case, quoted, or broken over lines. `cap` works offline for a bare cap.
- `ls -l` and `ls -r` name what they cannot read and then fail, unless that is a link to something deleted. `mv` refuses two hard links of one file.
- If an interrupted `cp` had made TARGET, its repeat on the same device goes on there, and does not copy into `TARGET/SOURCE`. A new local file obeys the umask.
- If a copy has different contents for two hard links of one file, the first name keeps the file and the second gets a new one. A source that is also a target is replaced only once it has been copied. A file that someone has moved out of the target meanwhile is left alone.
- In a copy, a symlink does not replace the file that it leads to. Any other file on the grid that it replaces goes to the trash.
- `tidy` also mends what 0.3.0's moves left, and prints the read cap of a trash that no path leads to.
- `check -r` leaves out a file that is deleted meanwhile. `revive` first reads each file whole, and `-r` names a link to a deleted file and passes over it.
- A second `rekey --unshare` names a tree that has hard links, has gained files since, or from which anything has been shared or moved to a share and back. It also names newer aliases and links while anything that it had named is still open.

## The states of a row, as of 0.8.0

| State | Listed | What another process does on seeing it |
|---|---|---|
| 0 named | yes | nothing |
| 1 new | yes; with a read cap, once the file exists, but on a mount at once | makes the file, empty, if it is not there; drops the entry if its maker has given up, and deleted the file |
| 2 closing | until the directory is marked as emptied, or deleted | then takes the entry to the trash, or drops it |
| 3 expected | no | discards it 15 s after its last renewal, or after a day if nothing has arrived |
| 4 held: removed, but still open on a mount, or on its way to the trash | no | discards it 15 minutes after its last renewal, or takes it to the trash |
| 5 discarded | no | deletes the file, and drops the row |

A new tree from `cp -r` or a synced folder takes one expected row, for a *scaffold*: a directory that lists the keys of all its files and directories as plain files. The save that names the tree discards the scaffold as a plain file.

A directory's time changes only when a name in it does. Its other saves keep the time of the header before, and its
entry's `sequence` may hold that time, in microseconds, in place of a number. So does that of a link which leads through a pointer.

A link, an alias or a cap that was handed out keeps nothing alive. It stops working when the file or directory loses its last
real name, counting those in the trash. `ls -r` shows what is in a directory under only the first of its names.
