# What leaves a share is copied, under one verdict

**The problem.** A move changed only names. Whoever could read a directory could keep the key of each file in it, and so read all that was saved to a file after it had been moved out.
On real servers, a kept key read "secret" after `mv shared/wages wages` and a save. Release 0.7.0 printed a warning that advised `unshare`, and a mount only logged it.
A colleague's synced folder could also save into the file after it had left.

**The rule.** No key leaves a share. A copy under fresh keys takes the new name, and the original is closed and goes to the trash. `client/directory/moves/copying_out.py` has the steps.

## Options

| Option | What happens | Verdict |
|---|---|---|
| Refuse the move, and let a mount answer `EXDEV` | Tried first. It closes the leak in about 25 lines. Eight of 172 nearby tests failed, and 17 of 30 in `tests/sync/test_share.py`. A synced folder cannot refuse a move that has happened on its disk | Kept only for the mount |
| `cp -r`, then `rm -r` | An edit that a colleague saves between the two is confirmed, and stays behind in the trash. A kill leaves both names | Not built |
| `unshare` in place, then move | The fresh key is written into the share's directory, where the sharers read it | Leaks |
| Move, then `unshare` | A kill between the two leaves the leak, and the move cannot be repeated. History is erased, and the colleagues find nothing in the trash | Not built |
| Copy, close each original by a plain mark, then change the names | A kill leaves files that have their names and refuse every save, until someone reopens them | Not built |
| **Copy, and close each original by a ticket that shares the move's verdict** | Atomic. A dead mover blocks nobody, since any edit calls the move off | Chosen |

The chosen design adds little. The copy is made in a hidden directory of the destination, which is an ordinary abandoned upload if the mover dies. From there an ordinary move takes it to its name,
so replacing a file, pointers and veils work as before. The source's row shares that ticket, and one optional field says that it goes to the trash instead of vanishing.

The original is closed *before* it is read for the last time. So the closing save needs no condition: any later edit meets the ticket and calls the move off.
The first pass copies without closing, so the window in which a colleague disturbs the move is one save and one read for each file, plus whatever has changed.

## How it was checked

`model/copying_out.py` has 406 states, and each of its four rules is needed. It was written after the code, and found nothing. The tests kill a move at every step, and have a colleague edit at every third.
The first broad run showed a fault of ours: the refusal also met the saves that only touch a file, so a removed hard link could not be restored. A save that repeats its base is now let through.

Random histories of all commands ran with copies for seeds 100 to 999, or as far as they got in 150 s, and three were flagged. In one, the judge took a copy that was overwritten and an original that expired for one lost file.
In one, a killed mover's original appeared in the trash only when the directory was next used. In one, a restore was refused after a killed `unshare`. None lost data.

## What it costs

- The move uploads everything, needs room for a second copy, and leaves history and handed-out caps with the original.
- A colleague who edits during the window waits up to 3 s for the verdict. One who edits all the time makes the move fail after eight attempts, with nothing changed.
- On a mount, `mv` copies and removes. An edit between the two stays in the trash, as between two local disks.

## What is a share

A cap that was asked for used to mark its entry as given, also for the member's own mount or alias. Moving a film out of a directory that one had once mounted would then upload it again.
Such a mark now says `own_use`, which the next real `cap` takes off. Release 0.7.0 would not take it off, so it is set only once that release is shut out.
An alias to one's own subdirectory does not know what lies above it. A move between two aliases therefore searches the member's own trees for it, and so does `tenfold cap ALIAS:`, which marks the real entry.

## What could not be deleted

We expected the checks for former keys (`client/history/former_keys.py`) to go. They stay. A move between private directories still keeps its keys, and the directory that it left may be shared later, with a history that has them.
Copying at every move would end that, and would make each move an upload. The counters `serial` and `private_serial` stay too: they tell which trees older releases may have moved out, and such a tree counts as a share.

## What is left

- **Caps that a program takes from `mkdir`, a `File` or an entry** are not noted, so their directory is no share, and a restore may fill it. The proposed cure was to restore only into fresh keys.
  That refuses the common `rm -r d; mkdir d; trash restore d/f` for everyone. Noting every such cap would make a share of every directory that a program has made. `cap` and `read_cap` are the calls that hand one out.
- **A move into a share that fails while its verdict is being sent** can still show the file to the destination's readers. Copying into shares too was proposed. `tests/simulation/test_called_off_moves.py` moves between two bare caps,
  so it now copies, and its readers still learn the content, from the copy. Any design must put the content within their reach by the save that decides, and a save can reach a liar and then fail. A copy only hides *later* edits.
- **A removed hard link's copy** can be destroyed by the file's former writers. Whoever ends the file must make that copy, and so must know its key. One cure is to copy at each removal of a link,
  which makes `rm -r` of a local git clone or of a `cp -al` backup upload all of it, and fail at a full quota. Not built.
  Another keeps the late copy. The link's entry gets a private key, and the register its public half. Whoever ends the file copies it under a fresh key, and records that key, encrypted, in verdicts that nobody can change.
  Former writers then never learn it. But an entry that leaves the trash could no longer delete its copy before it is made, which is what keeps copies from being stranded. So it needs a new rule in `model/link_copies.py`. Not built either.
  Under both, the link keeps the last content after `unshare`, since a restore needs it.
- **`ln` and then `rm`** still takes a file's keys out of a share. So does `restore --at` of a file that was moved in since and has not changed. The restored entry counts as shared.

## Later

- **`restore --at`** now copies all that it takes out of a share, changed or not. Before, it copied only what was to get other content.
- **A killed move** left its copy until `tidy`, so near the quota a repeat was refused. The hidden directory's name now follows from what is moved, and a repeat frees the earlier one first.
- **A removed hard link** [counts as a name](removed-hard-links-refuse.md) when caps are taken back, and **`mv` on a mount** [removes only what it has copied](notices-follow-the-name.md).
- **A cap opens a file that was renamed over its own and back.** This cannot be prevented. `mv -f wages notice; mv notice wages` makes the same calls as an editor's save of `notice` that is followed by a rename, where the cap must go on working.
  Copying into the old file in place of a pointer would not help: the second rename then carries the old file, with its cap, to the name `wages`.
- **`ln` and then `rm`** is still open. [Refusing a hard link out of a share](patches/refuse-links-out-of-shares.patch), with `EXDEV` on a mount, was built and closes the listed case.
  It also refuses links between two bare caps, or two aliases that were added by their caps, and 20 of about 500 nearby tests made such links. And it is half a cure: `ln wages shared/wages`, then `rm shared/wages`, leaves the same keys behind.
  A whole cure keeps every hard link within one share, as within one file system. Giving the other names fresh keys at the `rm` cannot work, since the remover may not reach them, and the link in the share's trash is still a name.
- **The whole cure was then built** (the same patch): `ln` is refused across the edge of a share in either direction, and so are `cap` of a tree, and a move into a share, if a file in it has a name outside.
  It closes the listed case. But 19 of 526 nearby tests failed, among them a local clone between two aliases and the cap of a tree with such a clone. Each `cap` and each move into a share also gains a walk of the tree.
  And it is still not whole. A bare cap does not say whether it was handed out, so links between two bare caps must either all be refused or stay open. Links that older releases made stay open too.
  No cure that allows the link exists. Both names are one file under one key, which the share's readers have. So a later save is hidden from them only if the file gets a fresh key, and every remaining name must learn that key.
  The remover may be a colleague who can reach none of those names, and whatever he can write, the share's writers can read. That leaves the next saver, who may hold only a cap, or one of several names. Not taken.

## The rules, as of 0.8.0

A *share* is a directory whose cap was handed out, or that the path reaches by a link, a bare cap or an alias that was added by its cap. Your own aliases and mounts make no share.
Whoever has a share's cap can keep the key of everything in it. So what is moved out is copied to fresh keys, and the original goes to the share's trash.
`tenfold mv`, the API, WebDAV, fsspec, the app and synced folders do that themselves. A mount answers `EXDEV`, and programs such as `mv` then copy. Such a program can remove only the files that nobody has saved since its rename; for the others it gets `EBUSY`.

The move is still atomic. One verdict names the copy, trashes the original and *closes* each of its files and directories, whose headers have the verdict's key:

    section MOVED_OUT = verdict's secret XOR H("moved-out-mask", file's secret)

An edit that meets an open verdict calls the move off, and the mover copies the change and tries again, eight times in all. An edit that meets "done" is refused, until the original is restored.

- The move uploads everything, and needs room for the copy. The original's space is freed as any trash is.
- Earlier versions stay with the original, and so do caps that were handed out. Your aliases, and links inside the tree, lead to the copy.
- A file that keeps a hard link outside the tree is copied, and stays open under that name.
- `restore --at` also copies what it takes out of a share.
- `ln` is no move. A hard link to a file of a share is the same file, with the same keys.
- What release 0.7.0 has moved out kept its keys. It counts as a share itself until you [unshare](../docs/cli.md#taking-caps-back) it.
