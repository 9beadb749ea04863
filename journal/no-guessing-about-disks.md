# A server never guesses whether a disk will return

## The problem

A server on an empty folder could not tell a dead disk from one that had failed to mount, and served in both cases. Once seven had done so, any new file began an era.
If the disks then came back, the new files were on folders hidden under the mount points. [Earlier releases](lost-disks.md) answered that by copying every such save into the key folder, for the real disk to take in.

That took 512 lines for the shares alone, a log of states with its own compaction, and four fields of the status. Six tests of it were still expected to fail:
disks that went missing in two waves, key folders that filled up under an edit, holders that left meanwhile, and the like. Every later new disk in such a group passed for a substitute, and wrote each save twice.
Each fix had added a case, because the server lacked one fact that its volunteer had.

## Telling a new disk from a missing one

| Option | Why not |
|---|---|
| Always ask when the folder is empty | A wiped folder on the same disk cannot return, so there is nothing to ask |
| Compare device numbers | They change between boots. When a data disk dies, the system's disk may get its number |
| Keep a marker file on the disk, outside the folder | The server may not write there, and under its systemd unit it cannot |
| Look the UUID up in `/dev/disk/by-uuid` | The unit hides devices, and containers have none |
| **Compare the mount point and `statvfs`'s id** | Chosen. A failed mount always changes the first, and a swapped disk the second, unless it is XFS with the same device number. That is then a replacement, and refills unasked |

The comparison matters only if the folder is not the one last used. So an id that changes by itself, or a copy to a larger disk, stops nothing.
My first design asked only about empty folders. A folder left under the mount point by an earlier mishap is not empty, and does the same harm, so the key folder's verdict now counts too.

## Who declares the disks lost

| Option | Result |
|---|---|
| Any new file, as before | A synced folder then decides for everybody, within seconds |
| The keeper, in a roster | Endorsers could check it. But the key is offline, a roster needs a new section, and `revive` would stop working as documented |
| Seven volunteers, each for their own disk | One who is away holds up the group for good |
| **One volunteer's `declare-lost`, or a member's `revive`** | Chosen. Both are typed by a person, and `revive` already gave up later saves |

One member can thus give up the disks for all. That is bearable only because of the first rule: a server whose disk may return does not run, and no era begins until every holder answers or is revoked.
Leaving servers used to begin an era too, which is how old files stayed away although their disks came back. They now wait for the declaration.

**The cost.** Each new disk takes one command. A group that has lost seven disks takes no new file until someone acts, where it used to within seconds.
Disks that turn up after the declaration no longer bring their files back by themselves: each file needs `revive`, which then finds its last save on them.

## What 0.7.0 has carried

The first start takes in the log and the shares, and deletes them. `tests/simulation/test_carried_shares.py` uses folders that 0.7.0 wrote.
A server that is still on its substitute cannot keep that release's promise any longer, so it asks before it starts.

## What is left

`tenfold grid start`, or folders that are swapped by hand on one disk, can still put eight outdated folders in place at once. Files are then unavailable, and never old, until the servers go back.
A group that had already caught up on the outdated folders counts the others as old, and must, since it may have taken saves there.

I first thought that such a group needs `revive`, which would give those saves up. It does not. A folder stays good for every group that the other has not joined, and a group catches up from four holders.
So with half of the swapped servers on each set of folders, every group has at least five. In the simulator, with eight swapped servers, three ways to halve them, and with or without going back first, all 13 files were right in all six runs.
One had been saved on the outdated folders, and twelve on the substitutes. `status` and `doctor` now give that step before `revive`.
Going back alone could serve a group that took no save meanwhile, if the key folder noted each group's first save. That would add a sync to the save path for the sake of one step in a rare recovery, so its test is still expected to fail.

The rules by which former holders bring an earlier era back (`eras.recalled`) now serve only disks that 0.7.0 has carried for, and only the model still tests them. They could go in a later release.
I expected them to bring old files back when a revocation is undone. A test showed that they do not, since those servers held no slot when the era began. Such files need `revive`.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### When a server starts

A server that refills a *substitute* folder makes its real disk old in every group that it joins. If eight did so, and all got their disks back at once, the saves
made in between would have too few shares. So the server notes its data folder's mount point and file system id, and asks its volunteer when it cannot know (`config/disks.py`).

| The data folder is | On the same file system as last time | On another |
|---|---|---|
| The one last used, or a copy of it | Starts | Starts |
| Empty, a backup, or one that a substitute has served for | Starts, and catches up | Needs `tenfold server accept-disk` |
| From before its groups' disks were declared lost | Needs `accept-disk` | Needs `accept-disk` |

`tenfold grid` starts its servers on whatever their folders hold. A folder that returns is still good for the groups that no substitute has joined. Until it has caught up in the others,
the substitute is noted as the missing folder in turn. So if seven return at once and cannot catch up, their substitutes still count when they are put back.
If some groups have caught up by then, neither set of folders serves all. With half of those servers on each set, every group has five holders to catch up from.

Releases before 0.8.0 began an era unasked, and copied new saves to `progress/` for the missing disk. A server takes those in at its first start (`server/membership/legacy.py`).
If it is still on the substitute then, it asks first, because the real disk is only salvage afterwards.
