# A restore could put files back under keys that the thief knew

**Seen.** A thief can make `rekey --unshare` fail for `home:` in many ways: a header that no release understands, a notice for a version that nobody has, a link to a colleague's directory, or an alias that is removed and added again.
The command said so. But the documented next step, `restore home:`, then wrote the old content into the same files. With any member's help the thief could erase them again, until the holds had ended.

**Cause.** Nothing on the grid recorded that the caps were still stolen, so `restore` could not know.

| Option | Outcome |
|---|---|
| Make the unsharing succeed, whatever the thief has left | The list of ways to spoil a tree has no end |
| Have `rekey` set a failed tree aside, and give the alias an empty directory | A short outage, or one honest link, would empty `home:` |
| Note the failure on the device | A restore from another device would not know |
| Mark the alias in the new list, which the thief cannot reach | Chosen. The mark that an unfinished `unshare` leaves already means this, and a finished one removes it |

**Cure.** The save that moves the aliases to their new key also marks them. A restore of a marked alias builds a new tree under fresh keys without reading the old one, which gets another alias. A restore of a part of it is refused.
`rekey` leaves an alias alone that the thief has added again, since it might lie in a colleague's tree. There the list of the restored time shows that the directory was the member's own.

**Test.** `tests/operations/test_restoring_after_theft.py` has the four ways, on real servers.

## It came back through a link

**Seen.** Once `rekey --unshare` kept writable links (64d80db0), a tree with one was no longer marked. A thief could move `home:papers` out and leave a link to it. `restore home:papers` then followed the link, and put the files back under the thief's keys with exit code 0.
A test had asserted the refusal. e4710fa8 dropped that assertion as outdated, which was a wrong guess. A restore of all of `home:` was always right, since it replaces the link.

| Option | Outcome |
|---|---|
| Fail the whole alias for one link, as before | The thief keeps every private file's caps |
| Refuse every restore through a link | Ends restores inside linked shares |
| Refuse a link unless it was the same link then | Also refuses a share that was linked or got fresh keys since, and misses a link of the member's own whose target the thief has moved out |
| Replace the link without asking | For a path beneath an honest link, the rest of that directory would vanish from the tree |
| Refuse a link to what has escaped from the tree | Chosen |

**Cure.** `history/escapes.py` refuses a link that the restore would write through, if its name was a real one at that time or at a held midnight since. For a time before a theft, it also refuses any link to something of the member's own.
This holds for `--version` too, but without a theft it misses a file's first version, which is older than its name, if the swap came before the next midnight.
That is an open leak, with an expected failure in `test_by_name.py`: a read cap opens no history, yet the readers of the link's target get that version. It needs a move that keeps the file's keys.
The message says to remove the link and restore again, which gives fresh keys.
A colleague's linked directory is restored under the keys that it has. Only its owner can change those, and `rekey` says so.

**Test.** The assertion is back. A further test there has the member's own link, a colleague's, and the advice. `tests/versions/test_by_name.py` has both kinds of restore, and honest links.
