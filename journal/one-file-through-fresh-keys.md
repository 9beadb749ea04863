# One file through fresh keys

`share remove` copies a tree to fresh keys. Independent testers of 0.8.0 found about thirty bugs in which the rest of the product took that copy for another tree, nearly all in plain use.

## The root

A key was used as three things: where a file is, which file it is, and which version it has. Fresh keys change all three. Four notes each said "this is a copy of that": `was` in a row, the sections `ANCESTORS` and `OLD_KEY`, and the member's notes on linked files. Each had its own limit, and each caller had picked one, or none.

## The rules

| Rule | Where | What it replaced | Cost |
|---|---|---|---|
| [A file is gone only if its name, looked up afterwards, still has that cap](bugs/files-called-deleted-during-a-removal.md) | `location.by_name` | `frontends/replaced.py`, and a second pass of `find` | One more lookup after "deleted" |
| [A file and a name each have a lasting id, and one past](bugs/a-removal-cut-the-past-off.md) | `Entry.rekeyed`, `Past.at` | Seven separate tests of `was` | About 55 bytes in each row with a fresh key |
| [A copy keeps its original's version](bugs/open-files-and-folders-lost-their-place-at-a-removal.md) | `Draft.stand_for` | The mount's second way of saving | None. `--if-version` now outlasts a removal |
| [Who can reach a place is judged where it lives](bugs/share-commands-said-more-than-they-knew.md) | `sharing/reach.py` | Three searches | A walk of the other shares, if the place has ever been linked or given by cap |
| [The member's private caps follow](bugs/own-links-died-at-a-removal.md) | `relinking.py`, `Grid.lead_on` | Nothing | Each unsharing reads the member's private directories twice |
| [Nothing that comes back reopens a door](bugs/restores-let-removed-people-back-in.md) | `restoring.py`, `planning.py` | A warning | Some restores are refused until a directory is renamed |

The first five were tried on a copy before they were adopted. The first three ended 15 of the testers' cases, and the next two eight more.

Three things about the id matter:

- **There are two.** A descriptor follows the file. A cap, a share and a restore follow the name, through saves by renaming. `was` mixes them, which is how appends reached a successor.
- **Only a key that closes the old one inherits an id.** A restore's copy must not, since its original lives on.
- **An id names the key that it is for.** Release 0.8.0 keeps unknown fields when it gives a row another key, and the id then counts for nothing.

## What failed

- **Deleting the notes on linked files.** Ids seemed to make them needless, and 51 lines went. But any writer can forge an id, and could so have turned one of the owner's dead aliases into the share. The notes are back. Looking closer showed that 0.8.0 had the same hole through `was`, so what a row says now mends only links inside the tree.
- **Believing `was` wherever an id was missing,** for the sake of 0.8.0. A restore's copy has `was` too, so an open file took that copy for itself, and [confirmed appends went to the wrong file](bugs/an-open-file-took-a-restored-copy-for-itself.md).
- **Letting an alias keep its id whenever it gets another cap.** A new share takes over the alias of an ended one with the same name, and a synced folder would have followed it to another directory. This was seen by reading, before any release.
- **Copying whatever `trash restore` takes out of a share** ([patch](patches/restore-copies-out-of-a-share.patch)). It shut the person out, but the copy left its directory's own trash behind, so `trash restore --all` missed a file.

## Designs not built

- **Keep the index, and change only the keys.** Servers would check a writer's key that the owner has signed. Two of the rules and much of `unshare/` would go. But it changes the central rule of validation, 0.8.0 could read no such file, and content must still be sealed again.
- **Let a removal cut everything off,** so that programs reopen and history begins anew. That breaks two promises, and folders would still need ids.
- **Follow inside `File`, for every cap.** That is one place, but the code that deletes a closed file would then delete its copy.
- **A lasting id in a directory's header,** as the oldest of its ancestors. It would not cover files, so there would have been two kinds of id.

## What can go later

Once 0.8.0 is shut out and its history has expired, ids can replace `ancestry.py` and its section, `Plan._match_unshared` and `is_copy_of`. That is roughly 150 lines, by reading.

## The test for the next of this kind

`sharing/test_interleaved.py` runs removals among saves, renames, an open file, a synced folder, walks, links, the trash and restores, in a seeded order on real servers. The colleagues act between the steps of a removal, and not truly beside them, which keeps it steady. `REMOVAL_SEEDS="0 20"` runs more seeds.

## Not yet done: what a new writer can open

A write cap still opens earlier versions from before it was given, and what was erased in the last eight days. No code was tried this time. By reading:

- **Refusing** such a cap would meet nearly every directory that is in use, since its trash expires all the time.
- **Fresh keys at the first sharing** would do, if only the owner could follow `OLD_KEY`, and if a directory's copy kept no version with the old caps in it. Today it is copied with those, and then rewritten name by name.
- **A second writer** needs fresh keys again. Those who stay would then lose their past, unless their grants had a key for each generation.

Hard links still cross the edge of a share too. [That refusal was built before](no-key-leaves-a-share.md).
