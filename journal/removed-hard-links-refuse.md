# A file does not end under a removed hard link

## The problem

[Copies for removed links](removed-hard-links-get-copies.md) left four faults, the first three with expected failures.

1. Without room for a copy the file ended anyway, and the link was lost. A colleague's full quota was enough.
2. A removed link with pointers stays counted, so `rm --final` of the other name succeeded in silence and left the caps working. A link in a tree that was removed whole did the same.
3. A copy that a killed command had made was never renewed. A tester edited the file and deleted it, and the link came back without the edit.
4. The copy outlasted `unshare` and `rm --final`, and was charged to whoever ran them. Release 0.5.0 had neither fault, since it kept no removed links.

## Options

The aim was one rule that would let the copies be deleted. None was found.

| Option | Verdict |
|---|---|
| A removed link counts like any name | Not built again. For 30 days the other name's cap would not follow a save by renaming, as was seen before 0.5.0 |
| Refuse everything that would end the file | Not built. After `cp -al live snap; rm -r snap`, every editor's save under `live` would fail with a bare errno. So renames need copies whatever else is done |
| A deletion hands the file over to its removed links | Not built. It needs no room, but expiry, giving way, repair and `unshare` would each have to learn that an uncounted entry can own a file |
| Refuse every deletion and unsharing, and copy only for renames | Built first, and narrowed. It brought back [an old bug](bugs/colleagues-link-skips-my-trash.md): Bob removes his clone of Ann's repository, and Ann cannot take her caps back. If Bob never runs another command, his trash never expires |
| Refuse if the member can reach the link. Otherwise copy, and refuse without room (**chosen**) | Every refusal names something that the member can do |

The checks only read, and come first. A link that is removed just after one still gets its copy from whoever ends the file. If that has no room, the file stays behind its discarded row, and the link can be restored from it.
A copy records which version it has, so a later ender renews it and one that wakes late does not. `model/link_copies.py` now has edits, repeats and a quota that comes and goes: 698 states, and a loss without either new rule. It does not model the checks.

At a full quota, `trash empty` above both names needs no room. Nor does `rm -r --final` of a tree that has both, or `rm` of the file's cap.

## What the work turned up

- A tree is deleted in no useful order, so a file can be met before its own removed link. Once a missing copy was an error, that would have stopped the deletion at a full quota. It now gives up the tree's links and tries again.
- `trash empty` only warns of a counted link in another trash. With a refusal, two trashes would each wait for the other.
- A random history (seed 911246) had two restores race a rename. One gave the entry its copy, and the other then counted that entry as a name of the old file, whose caps so worked for ever. A restore now counts only an entry that still leads to the file.
- Asking for the free space once for each file took 20.6 s for 48 files with one hung server, against 4.4 s. A command now asks once. That was not timed again.

## Cost, and what is left

- `ln a b; rm a; unshare b` worked in 0.5.0, and now needs a `trash empty` between.
- Deleting or unsharing a file that has removed links searches the member's trees once.
- A link out of reach, or in the unshared tree, still gets a copy, with a warning. That, and a rename's, is still charged to whoever made it, and keeps its expected failure.
- `mv -f` puts its own copy in the trash before the rename is refused.

**Tests.** `tests/members/test_removed_links.py` has the refusals. `test_link_copies.py` now runs with the link out of reach, and takes the room away at each step.

## Every case, as of 0.6.0

| What would end the file | The link is in a trash that you can reach | It is out of your reach |
|---|---|---|
| `rm --final` | Refused, naming the link, unless that is deleted too | A copy |
| `trash empty`, expiry | The file's entry stays, unless the link goes too | A copy |
| `unshare` | The file is left and reported. A link inside the tree gets a copy | A copy |
| A rename over it | A copy | A copy |

`rm --final` is also refused if all the other names are in trashes that you can reach and count there, as those in a removed tree do.
A link that has got a copy comes back as a file of its own.

    copy's secret = H("link-copy", register's secret ‖ the link's token)

- A copy is charged to the member who made it, until the link leaves its trash. They cannot free it sooner if that trash is out of their reach.
- `unshare` and a final removal say that a copy stays. It has the file's last content, and whoever can write the link's directory can restore it, until `tenfold trash empty` is run there.
- No trash gives way to it. One copy may pass the quota by 0.5 MB, if it takes the place of the member's own file. Without room for the copies, the command is refused and the file stays. `rm` of the file's cap needs no room.
- Whoever could write the other name's directory can work out the copy's key. So a restore copies it once more, to a fresh key. Without room for that it keeps the key, and says so.

A review proposed drawing the copy's key at random. That was not built: whoever ends the file must learn the key without reaching the link's trash, so it would have to be in the register, which the writers who are shut out have read too.
A cure needs the ender to draw the key, seal it to a public key of the link, and publish that in a final deletion. `test_known_limits.py` shows a forged copy being restored.

## Later: to an unsharing, a removed link is a name

The copy's key follows from the file's old one. So those whom `unshare` had just shut out could read the copy, overwrite it and erase its history, and the link was then lost.

| Option | Verdict |
|---|---|
| Count every link in a trash, and delete the copies | About 400 lines would go, but only once no link of 0.7.0 is left in any trash. For 30 days after `ln a b; rm a`, the cap of `b` would not follow an editor's save, and would show old text. It also protects nothing more: the counted file keeps its keys, so the same writers can destroy it |
| A key for the copy that only the link's directory can work out, by a public key in the register | The entry could no longer delete its copy before that is made, which is what keeps copies from being stranded. The content would still outlast `unshare` |
| **Count it only when caps are taken back** | Chosen |

A link in the unshared tree is now counted again first, or is given its copy as a file of its own, and so gets a fresh key with everything else.
One outside the tree keeps its file from being unshared, as a link that is in use does. Nobody is then told that writers are shut out who are not.
So that a colleague's trash cannot block that for ever, `--links copy` makes the copy as before, and the refusal says what that means.

After a rename over the file, or its deletion, the copy is still open to whoever could write the file. That holds for any hard link, removed or not.
