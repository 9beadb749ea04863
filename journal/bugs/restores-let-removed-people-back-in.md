# Restores let removed people back in

**Found by** an independent tester of sharing, and one who tried other products' public bug reports.

| Seen | Cause | Fix |
|---|---|---|
| `trash restore` put a removed share's contents into a newer directory of its name. They kept their keys, and nobody could be removed from them | The merge took files out of a share with no copy, and deleted its top, which ended the share | It is refused until the newer directory has another name |
| A restore to a time before `share remove --links copy` put back the removed person's link, so new files went into their directory | Old links came back with their write caps | Under a directory that has had fresh keys, the copy stays, or else the link only reads |
| A person who was forgotten while the share was in the trash had it again after a restore, and no list showed that | `share forget` dropped them although it had failed | They stay listed, and the owner's restore finishes the removal |

A tester of these fixes found three more ways, all since closed:

| Seen | Cause | Fix |
|---|---|---|
| A colleague's restore by the share's alias still put back a link at its top | The alias has the present key, so the top seemed never to have had another | The key under which the old listing was found counts |
| A restore of a share's old path, after a rename, made a new directory with the link in it | The old row was from before it was marked as shared | An old key that was closed counts too |
| A share was moved out of another, a person was removed from it, and a restore brought the original back with that person's keys | The list of people had followed the copy, and forgotten the original | It keeps the original too, with its people as unfinished. That shows only once the original is back |

**Not taken.** Copying what leaves a share in a restore loses the directory's own trash and its earlier versions ([patch](../patches/restore-copies-out-of-a-share.patch)). Moving a tree to fresh keys where it lies in the trash would upload what was deleted, and was not tried.

Refusing that merge for every directory whose cap was ever given out was tried too. It also refused those with only an alias or an unfinished `unshare`, and eight tests that demand the merge failed. Bare caps come back with a restore anyway, so it holds only for named people.

**Cost.** Each restore reads the member's list of people. A member's own link that they had removed before a removal also comes back only for reading.

**Left.** A colleague's restore, or a synced folder's, does not finish the owner's removal. The person is then still listed.

**Test.** `sharing/test_coming_back.py`.
