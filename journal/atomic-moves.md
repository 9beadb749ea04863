# A move takes effect at one save

## The problem

Up to 0.5.0 a move between directories made a hard link and then removed the old name. A kill left two names, or a counted token
that stood for none, and neither end said where the other was. Expected failures showed the results: `rm -r` of one name on a mount
emptied both, and `rm --final` only warned after a colleague's killed move. `ln` gave directories second names on purpose, so a
mount showed both as symlinks, and `cp -a` skipped them. The patches were an undo step, a directory of stray pointers, a rule that
sent a last name to the trash, and three searches of all that a member can reach. Guessing the other name from what a mount had seen,
or from trashes, had each been tried and had done harm.

## What decides

| Option | Why not, or why |
|---|---|
| The destination's save | Whoever has only the source's cap cannot read it, and must not be able to |
| The file's register, as the study proposed | Symlinks and links have none, and one register cannot decide for 200 files. It needs quota, so a member far over theirs could not call a move off. It is freed, and a reader's old row then has no answer |
| A file of its own, freed once both rows are rewritten | Each end would have to know that the other is finished. The model's rule `kept` shows the wrong answer without that |
| **The deletion of a file that never had content** | Built. Servers keep deletions for good and charge nothing. The old move left one too, for its register |

The deletion must be made only if absent. `delete(missing_ok=True)` would not do: it saves over a version that it cannot read.
An edit that fails on an unconfirmed base first saves that base again, so a caller that learns another's verdict knows that it stays.
We did not use the shortcut for new keys, which would save a round trip: the key is derived, and may have been used.

It is derived from the source directory, the file and a serial, so that a revived directory can still find out which names had left
it. Such a directory repeats serials, and an old "done" would then take the name from a row whose destination was never marked. So the
verdict also shows the ticket's random number. Reading the key first, as 0.5.0 did for registers, would have cost every move a round trip.

A later batch can put one ticket into many rows, and a listing already reads it once. It will need another trace for revived directories.

## A move onto a file

The study had the replaced file's own save decide. Calling that off takes its write cap, which the source's writers must not get.

| Option | Why not, or why |
|---|---|
| Give the source only a verify cap | A dead or hostile mover blocks the name, and `unshare`, for good |
| Let the source's writers give the name up, and keep the file as a conflict at the destination | Never blocks, but `rm` fails on a name that `ls` has just shown |
| The replaced file announces the ticket, and its editors commit the move | Built first, so that a busy file would not starve the mover. But after a killed move both files looked intact, and the next `put` committed it and overwrote the moved one |
| **The same, but its editors call the move off** | Only the mover ever says "done" |

## Other choices

- **Bystanders leave an open move alone.** It is in nobody's way, and the 15 s of an upload's row would call off every move of a tree
  whose search for a ring takes longer. A listing with an open move has no version, or a synced folder would never look again.
- **A writer looks ten times before calling a move off.** At first it did so at once, with a random pause for the mover. Six processes
  that claimed 30 files by moving them managed with that. But two that kept saving one name made a move onto it fail, in both of two
  runs. The first change after a killed move now waits about a second.
- **Rows are resolved in `Table` and `Rows`,** so no other code can see both names. A chore skips a marked row. Otherwise clearing a new
  file's mark would call off the same session's move.
- **A hard link uses the same verdict.** Its token is pending until then. Without that, `rm --final` would still need its search.
- **A lost verdict makes a link.** Taking it for open gives two owners in the model. Refusing would block the name until the disks return,
  which may be never. The cost is a file that no name frees.
- **`ln` through a link or between aliases** walked every tree to learn whether an end was in the trash: 11 to 15 s for 1,500 directories.
  It now just marks no name as in use. Such a name stays counted in the trash, which can delay an `unshare` but loses nothing.
- **A mount refuses removals** under a directory that an older `ln` gave two names. See `bugs/copy-skips-twice-named-directory.md`.
- **One search is left,** for 0.5.0's killed moves. Only a register in the old encoding starts it.

## The model

`model/moves.py` tries every order of the single reads and saves of up to three commands, and checks each state, which covers every
kill. Its ten cases hold; the ring of three has about 190,000 states. Leaving out any of its eight rules fails.

Wrong guess: that the search for a ring must be repeated, because the destination could move from an unread part of the tree to a
read one. The model found no failure without that rule. The second mover's own search meets the first one's row.

The model has no registers, and missed a loss that an older test found. A hard link that had been replaced by a decided move still
counted as in use until its row was rewritten. So the file's other name went to the trash uncounted, and the file was freed. That mark
now goes before the verdict.

## What it costs

In the simulator, from a warm device, with the paths' lookups. Saves are signed versions, first until the call returns, then with its chores.

| | Round trips, 0.5.0 | Now | Saves, 0.5.0 | Now |
|---|---|---|---|---|
| Move a file | 18 | 13 | 7; 11 | 5; 5 |
| Move it onto another | 20 | 19 | 8; 13 | 7; 7 |
| Move an empty directory | 22 | 17 | 7; 11 | 5; 5 |
| Move one with five levels | 26 | 21 | 7; 11 | 5; 5 |
| Move a symlink | 9 | 13 | 3; 4 | 5; 5 |
| First `ln` of a file | 16 | 21 | 6; 6 | 7; 7 |
| `ln` of that directory | 29 | 7 | 6; 6 | 2; 2 |

Symlinks and hard links pay for becoming atomic. The last two saves of a move could run side by side, or after it returns. They wait
in turn so that those who watch versions see the new name before the old one goes. A link no longer keeps its directory alive.

## Cases that can no longer arise

`killed-move-ends-cap`, `killed-move-shares-pointer` and `sleeping_mv_deletes_file` each wait for a move with both names, and
`final-rm-after-killed-move` for its register. `members/test_killed_moves.py` kills a real process after every save instead, and
`test_sleeping_commands.py` wakes one at every step. `test_legacy_moves.py` makes the old checks on the states that 0.5.0 stored.

## The steps of a move and of a link, as of 0.6.0

| Save | The old name shows | The new name shows |
|---|---|---|
| 1. Mark the source's row as *leaving* | the file | nothing, or what it had |
| 2. Add an *arriving* row, or give the *replaced* row an heir | the file | nothing, or what it had |
| 3. **Give the verdict** | nothing | the file |
| 4, 5. Rewrite the two rows | nothing | the file |

    verdict's secret = H("move-verdict", source's secret ‖ file's index ‖ `token` ‖ `serial`); random for a symlink or link

- Whoever reads a marked row asks for the verdict, which costs one more read. While too few of its servers answer, that name and its directory's listing are unavailable.
- Whoever changes a marked row first calls the move off, unless it is decided. The write cap of either directory is enough. A mover that is still running starts again, up to eight times, and then reports a conflict.
- A process with the write cap rewrites a decided row that it sees. It calls an open move off after 15 minutes, and `tenfold tidy` does so at once.
- From step 2 on, those who may read or write the destination can learn the file's cap, even if the move is called off.

A directory must not end up under itself. Paths do not show that, since they may start at an alias or lead through a link:

- Between steps 2 and 3, a move reads every directory under the moved one, through trashes and arriving rows
  (`nesting.py`). If it finds the destination, it is refused. If that takes another move's row, it calls that move off and
  reads again. Of several moves that would close a ring, the last to add its row sees all the others.
- Before step 2, a move reads the given path to the destination again, and is refused if that leads through the directory. It
  calls off any move of a name on that path.

So moving a tree takes a round trip for each level and about 3 s for 1,000 directories, and needs them all to be available. A rename
within one directory reads nothing. A tree is emptied only after it has lost its name, so what is moved out of it meanwhile stays whole.
A move that finds its directory *closing* saves that directory once, which stops the removal. A move onto an empty directory removes that first, as a change of its own.

A move changes no key, so it takes no [caps back](../docs/cli.md#taking-caps-back). `tenfold mv` says so when it leaves a directory that is marked `given`, or that
it reached by a link, a bare cap or an alias other than `home:`. The other front ends cannot say so.

`ln` gives the source a register, adds an arriving row and a pending token, saves the source's directory if that still has the entry, and gives the verdict.

| Field | Tokens |
|---|---|
| `counted` | of the names that keep the file alive |
| `pending` | of names that are being made. Each counts if its [verdict](../docs/design.md#moving) says so, and whoever needs the count calls an open one off |
| `in_use` | of names that are known not to be in the trash. A name leaves this before it is removed or replaced, so `rm -r` first reads every directory of its tree. An `ln` that may start or end in a removed tree, through a link or between two aliases, empties it |
| `ending` | of names that are being replaced or removed. If that command dies, `rm --final`, `unshare` or a rename over another of the file's names looks through your trees for its row, and frees it or files it in the trash |

### What older releases left

The code for these is in `client/directory/legacy/`.

| Left by | What happens now |
|---|---|
| `ln` of a directory, up to 0.5.0 | The second name keeps the directory alive. While both are in use, a mount shows the second as a symlink, and [refuses removals](../docs/mount.md#names-and-links) under the first. To make the second a link, check that the first name is still there, remove the second with `tenfold rm -r`, and repeat the `ln` |
| A killed move, up to 0.5.0, with both names | They are hard links until the move is repeated. Of a directory, `tidy` or a mount makes the old name a link. If the other name is not under your aliases or the mount, a mount shows a symlink |
| The same, with a hidden row that still counts as a name | `rm --final`, `unshare` and a rename over the file look through your trees for the row, and free it. If it is out of reach, `rm --final` says that the caps still work |
| The same, with pointers that no entry lists | They are kept in a directory with the secret `H("strays", file's secret)`, until the entry takes them in or the file is deleted |
| A register, up to 0.5.0 | It is an array of the counted tokens, with −1 − token for one in use and −token for a barred one. Its next change makes it a map |
| A ring of directories, by 0.3.0 | It is freed with its last outer name. `tidy` removes the names that close it, and moves a ring that has dropped out into `home:`, if an alias or a link still leads to it |

## Moving a tree, as of 0.8.0

A directory must not end up under itself, so moving a tree reads all its directories. That takes about 3 s for 1,000, and needs them all to be available.
