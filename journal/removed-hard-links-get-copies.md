# Whoever ends a file copies it for its removed hard links

## The problem

A hard link [goes to the trash uncounted](trash-decides-late.md), so that it blocks nothing. A tester ran `cp -al live snap; rm -r snap; sed -i … live/doc` on a mount, and `snap/doc` could
not be restored. `unshare`, emptying the other name's trash, and a colleague's `rm --final` of a private link lost it too.

All four must end the file's key: its caps are to lead to the heir, or to stop working. Content is signed for one key. So any cure copies, and the only choice is when, and who.

## Options

Only the last was built in this release.

| Option | What speaks against it |
|---|---|
| Keep the name counted | Tried for 0.5.0. `unshare` was refused for 30 days, and the cap did not follow a save |
| Keep the replaced file if its cap was never given out | It mends only the rename. And `given` is set on one entry, while anyone who can read a directory has the caps of its files |
| Copy at the removal | The simplest, and the remover pays. But dropping the oldest of some `cp -al` snapshots would download and upload the whole tree, every day, for files that never end. At a full quota it would need the uncounted link as well |
| Copy at the end, and put the copy in the link's trash | The register would have to hold that trash's key, and so give it to everyone with another name |
| Copy at the end, under a key that the entry has from the start (**chosen**) | The one who ends the file pays. It copies only where content would otherwise be lost |

## What the rule needed

`model/link_copies.py` has 70 states with all four of these, and finds a loss or a stray copy without any one.

- The save that stops counting a name also lists it as removed.
- The save that ends the file reads the register again. The link may have been restored and removed again, under a new token.
- A restore saves the file after counting the name.
- An entry that leaves the trash deletes its copy even if there is none. Servers remember that, so no later copy can be stranded, and the register need not be told.

Two more are about space. Emptying, expiry and giving way take links before files, or they would copy what they are about to delete. And no trash gives way to a copy.

The copy's key follows from the register's, which someone whom `unshare` has shut out may know. They knew the content already, but must not see later edits, so a restore moves it to a fresh key.
Until then a changed client of theirs could alter the copy, as it could the file before.

## What the tests found

- **A restore during an unsharing stranded that one's copy.** The restored name lacked the fresh key, and could be the last to go. An unsharing now makes the links' copies first, and a link that has one is not counted again. The model leaves this out.
- **A link came back with the heir's content.** After a save by renaming, `unshare` had turned it to the new file, and the restore preferred a live file to the copy. It now prefers the copy, and trusts a file only while that has the link's register.

On real processes, a `cp -al` snapshot of six files was removed on a mount. Their other names were then ended by `sed -i`, `mv -f`, `unshare`, `rm --final` and `trash empty`. It came back with the same bytes, modes and times.

## Where the first version was worse than 0.5.0

Both releases ran the same commands on real processes, with two members and quotas of 10 MB.

| Seen | Now |
|---|---|
| `unshare` of a 4 MB file made the link's copy, and its own copy then pushed out that and unrelated trash | No trash gives way to a link's copy. That alone would not have helped, so an unsharing asks how much is free. If not all fit, its own copy comes first, at the risk of the stranded copy above |
| After `unshare` or `rm --final`, a writer of the link's directory restored text that was saved after the link's removal. Nothing had warned of it | Both say that a copy stays, and how to erase it. Making none would bring the loss back |
| A colleague who removed a 6 MB file was charged for its copy, and could not free it. By the code, a small one could even leave them over quota | Only a copy that takes the place of one's own file may pass the quota. Within it the charge stays, since the alternative is to lose the content |

## What is left

- Each removed name gets its own copy, so a file in 30 removed snapshots is copied 30 times when it ends. One shared copy would need a count of its own, and generations.
- A copy without room is left out, with a warning. Refusing instead would let a name in a colleague's trash block a save or `rm --final` for 30 days. So a colleague's full quota can still cost the remover the file. That has an expected failure.
- A colleague who has room is still charged for a copy in a trash that they may not reach.
- Room is judged file by file. In a tree that is unshared, the copies for earlier files can use up what a later file needs, and trash then gives way to that one.
- `rm --final -r` of a tree may copy a file for a link in that tree's own trash, and then delete the copy.

**Later.** [A refusal](removed-hard-links-refuse.md) took the place of the warning, and of most copies that outlasted `unshare` and `rm --final`.

**Tests.** `tests/members/test_link_copies.py` cuts off the removal, seven ways of ending and the restore at each step, and races them.

## The rules, as of 0.8.0

While its file lives, a removed hard link takes no space, and comes back as a hard link, with any edits made under the other name.
The file does not end under it, unless it is deleted by its cap.
To `unshare` it is a name like any other. One in the tree gets the fresh keys, and one outside keeps its file from being unshared.
If the link is in a trash that you can reach, `rm --final`, `trash empty` and expiry leave the file too, unless they take the link as well.
If it is out of your reach, they give it a copy, and so does `unshare --links copy`. A rename over the file always does. The copy is charged to whoever made it, and without room the command is refused.

The file's former writers can work that out. So once the file has ended, a [verdict](../docs/design.md#moving) records the copy's content, and a restore takes no other. They can still destroy the copy, as they could the file of a hard link that is in use.
