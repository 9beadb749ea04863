# The trash keeps every name, and decides when it restores or expires

## The problem

Five known bugs of 0.5.0 had one cause: at a removal, the trash guessed what nobody would want. A hard link was dropped, since its file had another name. A log
was deleted, since its database seemed done with it. A removed tree was deleted after 30 days, since nobody should be working in it. Each guess was wrong in plain use,
and each had an expected failure. A removal knows least, and its mistakes are final. A restore knows more, and can say what it leaves.

## Hard links

| Option | Result |
|---|---|
| Keep the name counted | Tried for 0.5.0. After `ln a b; rm a`, `unshare b` was refused and `rm --final b` freed nothing, for 30 days |
| Copy the file | Not built: removing a `cp -al` snapshot would upload all of it |
| Keep it uncounted, and count it again when restoring (**chosen**) | Only 0.4.0 had ruled this out, which would have restored a mere link |

The entry is stored as a link that remembers its register, so no other code needs to know of it: `unshare` relinks it like any link.

The token for the restore follows from the entry's label, is written into the entry before it is counted, and can be counted only once. With a random token, two racing
restores would each count one. Without the last rule, a restore that woke late would count a name that had since gone. Either keeps a file's caps alive for ever.

A tester found that a restore and a rename over the other name could both succeed, which left a name of a pointer. The restore had only read the file. It now saves it after counting the name, and the
rename's deciding save reads the register again.

**The limit.** Whoever has the other name can still end the file: by `rm --final`, by emptying their trash, by `unshare`, or by renaming another file over it. They could as well overwrite it.
The restore then fails and names the link. The old expected failure also wanted the file to outlive a colleague's `rm --final`. That is the counted name again, so the test now asserts the refusal there.

A tester showed that plain use reaches this: `cp -al live snap; rm -r snap; sed -i … live/doc`, and `snap/doc` cannot be restored. It has an expected failure. The replaced file must become a pointer for its caps
to follow the save, so keeping its content takes a copy. An editor's save would then upload the whole old file, or be refused for quota, on account of a name that may lie in a colleague's trash. That was not built at first.

**Later.** [It now is](removed-hard-links-get-copies.md).

## Spent logs

The mount's test for a spent log stays, but only labels the entry. So a wrong answer costs a line of output, and the test no longer has to exclude a database with unsaved changes,
which had let a log from `synchronous=off` be restored and undo commits. Telling at the restore by times was ruled out earlier: a journal that ended with the last commit looks like one that `rm` took.

## Work that is saved after the removal

A directory does not know where its name is, so a mount whose top was removed could not be told. The old check searched the trash before each new name, and was wrong for a second name.

| Option | Why not |
|---|---|
| Mark every directory of a removed tree, and refuse new names | A save for each directory at the removal and at the restore, each of which can be cut off. Edits of existing files still get through |
| Compare each file's date with the removal's | Free, but a slow clock hides the work, as does a file that is moved in or that a synced folder saves with its local time. It remains only for entries of 0.5.0 |
| A fingerprint of version numbers | `unshare` and `revive` change those, so untouched trees would come back |
| A fingerprint of names, sizes and times of saving (**chosen**) | It costs a read for each file at the removal |

The first and third were not built. What the tests found in the chosen one:

- **Two expirers deleted a file that one of them had just rescued.** One had moved it from an inner trash into its directory, and was moving that directory up. The other saw the directory in neither place,
  and found the tree unchanged. Expiry now checks that no directory or trash under an entry has changed since the walk, and trusts only other names that are known to be in use.
- **Restoring one file changed the fingerprint of the rest.** The restore renews it, but only from what was there before, so a save in between still counts.
- **A snapshot made with `cp -al` would come back whenever a live file was edited.** The contents of hard links have their own half of the fingerprint. At first their names were in that half too, and an `ln` into a removed tree went unnoticed.
- **A tester's random histories, 4 of 2,400, lost work in a file that could not be read at its removal.** It had fallen back on dates. It now gets a fingerprint that nothing matches, and comes back.

A save that lands between the last check and the deletion, 30 days after the removal, is deleted with its file, as one is that races `rm --final`.

## Cost

Operations on files in memory, with chores, before moves became atomic. The tree has 50 files in 5 directories.

| | 0.5.0: saves, reads | Now |
|---|---|---|
| `rm` of a file | 3, 3 | 3, 4 |
| `rm -r` of the tree | 3, 10 | 3, 66 |
| Removing it name by name | 129, 159 | 148, 215 |
| Restoring that | 498, 707 | 555, 726 |

The reads of `rm -r` go 64 at a time. At first it walked the tree twice, once for its hard links: 9 round trips for a tree of depth two. One walk takes 7, where 0.5.0 took 6.
The trash's list is longer, and a tree that someone still writes to comes back.

**Tests.** `tests/members/test_keeping_every_name.py` and `tests/mount/test_trash.py`. The two tests that wanted a new name in a removed tree refused now want it to survive expiry.
