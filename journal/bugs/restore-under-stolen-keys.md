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
