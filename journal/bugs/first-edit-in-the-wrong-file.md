# An edit numbered 1 could be applied in two files

**How it showed.** Two expected failures in `tests/simulation/test_counts_and_renames.py`.

- A hard link's first count was on its way while a rename took the name. It landed in the old file, and its repeat in the new one.
  The same happened through the name's cap, and to a name that was linked only after the edit had set out.
- While vim had a file set aside, a repeat of number 1 by name reached the new file, which had no counts.

**Cause.** Any other number is refused by the wrong file, which lacks the one before. Number 1 is taken by every file. Where the old file ends,
its last save orders the edit and the rename. In these two cases it lives on, and nothing did.

## A rename over a hard link

[Two cures had been rejected](once-counts-lost-with-hard-link.md) one at a time: saving the old file, and having the edit look at its name. It takes both.

| Option | Outcome |
|---|---|
| The rename saves the file, and the edit then only reads its name | Wrong. Without a pointer the rename is one edit, which can follow that read |
| The same, with marked rows for every rename | Not built. It needs a third kind of decision, with no deciding file |
| A file that has lost a name so never counts again | Not built. It is the shortest, but a killed rename would shut `once` out for good |
| Each side saves what the other has read | Chosen. The rename fences the file. An edit that meets a fence saves the row or pointer that led to it |

The edit cannot make that save from inside its own. In one session the directory's edit waits for the file's line, so the two would wait for each other.
It leaves the line and starts again, and later calls on that file wait for it, to keep their order.

`model/renames.py` now holds a hard link to the promise too: 285,187 states, and each of the three new rules is needed. A move onto a link without pointers is only in the simulator's tests.
At first the search did not end, since an edit and a rename can start each other again for ever. The edit gives up after eight attempts.

## vim's save

| Option | Outcome |
|---|---|
| Refuse to move a counted file, or to give its name to another | Not built. No ledger could be edited with vim, or archived |
| The new file starts with a copy of the counts | Not built. After `mv log log.1`, a new log's real first edit would be dropped as a repeat, in silence |
| Refuse for as long as a save may take | Not built. It compares two devices' clocks, and is wrong again after a killed editor |
| The new entry notes where the old file went, and number 1 is refused if that has counted the name | Chosen. That file is fenced too, so a first attempt that is still on its way is refused |

## Cost

- A rename over a hard link saves that file once more. Its header grows by the fence, 11 bytes, and the note that its content is unchanged.
- An edit numbered 1 shares its version with no later call. On a fenced file, or a name with an `aside`, it makes up to three more saves. Other numbers cost what they did.
- After one session rotates a counted log, a program that opens the name and starts again from 1 under its old name is refused, until the old log is moved or removed.

**Limits.** Counts still belong to a file. A name that is given to a new file by another session than the mover's, or over five minutes later, is no save, and starts with none.
A first attempt by cap that lands in the file set aside, after its repeat by name, ends in the conflict copy. The name's file has it once. Devices of 0.5.0 ignore a fence.
