# Rules for rare recoveries

The [handbook](../docs/volunteers.md) gives the steps. These are the exact rules behind them, which the commands explain when they apply.

## Joining two copies of the cooperative's folder

| Since the copy was made | After `catch-up` |
|---|---|
| Either folder revoked or rekeyed a member, or admitted, retired or revoked a server | That holds |
| One recalled a server | That holds, unless the other may have shut it out again, as any roster that changed nothing may have. It then stays gone, and `catch-up` says so |
| Both rekeyed one member | The member gets a third key, since a thief may have either. Send it with `tenfold coop code NAME` |
| One changed a quota or a server's entry | That holds |
| Both did | The other folder's value holds, and is printed so that you can change it again |
| The other folder invited members | They go on working. Invite them by the same names and mail addresses to list them here; their keys stay the same |

The folder keeps its last 100 rosters in `earlier/` for this. If the copies parted before those, a recall is undone, and the other folder's values hold wherever the two differ.

A server that was admitted from an outdated copy cannot take the others' roster. `publish` then gives it to the rest, exits with 1, and writes that server's to `servers-roster`
for `catch-up`. `status` and `doctor` fail until the two are joined. Of two copies that publish at the same moment, one is refused.

## Disks that return to a group

New files can be made in the group meanwhile. `status` and `doctor` go on counting the older ones that cannot be read, and
`tenfold check` says which they are. If all ten disks are missing nobody can count them, and both fail until the disks are back or `progress/substitute*` is removed.

Each server carries its shares of the new files over to the disk that returns, through `progress/` in its own folder. New files and growth are refused (exit 4) once that takes a quarter of
the room there, and other edits at half. `status` then says so, as it does if a copy could not be written. In either case keep the data folders that were used meanwhile, and put back three disks at a time, waiting in between
until the new files have ten shares.
While that disk is full, the server's saves wait. `status` shows it as stalled, and `doctor` on that machine says why.
If new files are unavailable all the same, run three servers on the folders that they used meanwhile until those files have ten shares.
What does not fit on a disk that returns waits in `progress/` until there is room, and `doctor` says so.

A group that has lost seven disks once treats every later new disk as a stand-in for one that may return. So after replacing a disk there for good, remove `progress/substitute*` in the same way.

Disks that go missing a few at a time are refilled from the others, and in a group that has never lost seven at once nothing is carried over for them.
Each counts as empty when it is put back. Put back at most three at a time, wait in between until the files have ten shares, and keep the data folders that were used meanwhile.
If seven or more were put back together, the group's files are unavailable. Stop those servers and start them on the folders that they used meanwhile, and then put back three disks at a time. Going back brings every file back, except in groups that had already caught up on the disks: those return as the disks do. Do not `revive`, and leave `progress/` as it is.
