# Directory format 3

**The problem.** Atomic moves and renames need rows that 0.5.0 would misread. It ignores fields that it does not know, and drops them when it
rewrites an entry. So it would show both names of a move, and could free the file through the wrong one. Earlier releases had avoided new formats, and paid
with guesses: pointers packed into `digest` so that 0.4.0 would not see them, and two [known losses](bugs/0-4-0-deletes-what-is-held-over-quota.md) that only an old device's code could cure.

## Making 0.5.0 refuse a whole directory

It must refuse whichever name it looks up, in a directory of any size, and also in one that has been emptied but still has a trash.

| Option | Cost of the first change | Verdict |
|---|---|---|
| Raise the number only on pages that change | Nothing | 0.5.0 goes on using every other leaf. With 2,000 names that is nearly all of them |
| Rewrite every page | 22 MB for 100,000 names, in a save that must beat every rival | Too slow for an `rm` |
| A header section below 128, which devices must know | 8 bytes | It was the first choice, and was dropped on reading the code. Servers could tell every directory from a file |
| **Write the root page too, and keep it when the directory is emptied** | One more chunk, once | Chosen. A lookup descends from page 0, and a listing parses page 0 first |

Only the last was built. Its cost is 4,096 bytes of quota for each emptied directory or trash, on top of the 5,687 that any file costs. That was underestimated
in one way: six tests of leaked space had limits that left no room for it. Each now allows exactly those pages.

A directory that 0.6.0 has made but never changed is an empty file, which has no format. 0.5.0 may write there. That is harmless, as it has no rows.

Since the other pages are not rewritten, what 0.5.0 left half done is not finished in one go either. Such a row is finished when it is met, for ever, by `client/directory/legacy/`.
A conversion in bulk would not have spared that code, because a read cap cannot convert anything.

Tried with the real 0.5.0 on a directory that 0.6.0 had changed: `ls`, `get`, `mkdir`, `rm`, `mv`, `unshare`, `tidy`, `revive -r` and `trash list` all exit with 1 and ask for a newer release.
Its synced folder reports that one directory as failed, keeps the local edits, and syncs the rest. After an upgrade it sent them.

A 0.5.0 device can also be in mid-move when one end changes format. So the real one was paused after each of eight saves of three kinds of move, while 0.6.0 added a name
at either end, moved or removed either name, or repeated the move. In those 168 races it was stopped 89 times, and no file was lost.

## Entries that can grow

Format 2's array could be extended only at the end, and a release silently dropped what it did not know. Format 3 is a map without its empty fields.
As with a header's sections, the key says whether an older release may carry the field along or must refuse the entry. An author would be optional, and a small file's content not.

| One entry, on a busy machine | Format 2 in 0.5.0 | Format 3 |
|---|---|---|
| A plain file | 119 bytes | 116 |
| With a time and a digest, as `cp` leaves it | 147 | 154 |
| Parsing it | 4.3 µs | 5.9 µs, and 9.0 for one of format 2 |

Numbers as keys would save a byte a field, but msgspec checks types only for string keys.

## Checking it against the real 0.5.0

States that are built by hand show only what their author thought of. So `tests/frozen/make_half_done.py` ran the real 0.5.0, and killed it after each save of eleven commands.
That gave 98 small trees, of which a move alone accounts for 14. The test reads them, repeats or tidies them, removes them, and requires the member's usage to fall to that of two lists.
The archive takes 5.8 MB, since shares do not compress. Dumps of the in-memory test grid would be tiny, but that grid has no `once` counts, and changes with the code.

`tests/frozen/make.py` itself failed with 0.5.0: after seven lost disks, the list of aliases now needs `revive` too.
