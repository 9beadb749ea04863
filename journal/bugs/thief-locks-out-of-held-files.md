# A thief could lock a member out of files that servers still held

**Seen.** On ten real servers, with files that were two days old, a patched client made one change to a file, a directory, `home:` or the list of aliases. There were 24 such cases.
The servers kept every version. But in three cases no documented command got any file back:

| The thief's change | What failed |
|---|---|
| A notice that a version of the list of aliases is saved, which nobody has | `rekey --unshare`, `restore` and `alias remove` all said "unavailable" |
| A section that no release knows, in that list's header | All three said that it needs a newer release |
| Such a notice for `home:` | `restore` said "unavailable", also after `alias remove home` |

In seven more, the restore worked only after `alias remove home`, which no error named.

**Cause.** The way back still needed the present. `rekey` insisted on deleting the old list, and `restore` asked whether the old directory had been deleted.

**Cure.** `rekey` goes on from the newest version of the list that it can read. It deletes the old list only if no later version was merely unavailable, since that one may come back with newer aliases.
`restore` takes a directory that it cannot read for one that still exists, and so keeps its cap under another alias. Its error names `alias remove`.

**Not done.** `restore` could build a new tree by itself whenever the present cannot be read. But a short outage would then change every cap in the tree, and cut colleagues off.
