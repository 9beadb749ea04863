# Servers with full disks grew, stalled and stayed busy

**Found by** an independent tester of servers under stress. Ten servers with 300 MB disks took up to 20 operations a second for 105 minutes, on a busy machine.

**While there was room,** they grew from 47 to about 115 MB. Caches were filling: 12,000 kept replies, 2,000 decoded rows and 12,000 entries of earlier versions. Each then stopped at its limit.

**Once the disks had reached their reserve,** they grew to between 160 and 260 MB. Up to 400 requests waited for room, and some saves failed. A minute after the load, one still used 80% of a core. No leaked objects showed.

## Causes

A profile of real servers showed the shelf's cleaner, and the simulator showed the rest.

| Cause | Fix |
|---|---|
| Moving a blob rewrites its file's list. The old list was dead, among other blobs, which were then moved too. The cleaner fed on its own garbage | Lists have packs of their own |
| For any shortfall it emptied every pack of which a 32nd was dead | It takes an eighth, and stops once enough is free |
| Up to 64 repairs made room at once, and each had enough give way for all. One server dropped nine tenths of its shelf | One makes room at a time. Nothing gives way for room that unfinished changes keep |
| Repair filled the room that had been made for saves, with the versions that had given way for it | Those come back only once 30% of the disk is free |
| Once settling had taken an eighth of the free room, it synced after every file | It syncs once for each eighth |
| Room was made for exactly one part of an upload. If another came first, the save was refused although history could give way | Room is made for two |

In the simulator, a server with 40 MB took about 1.6 MB of new history in each half minute:

| | Written to the shelf in that time | Slowest save | Dead part of the shelf |
|---|---|---|---|
| Before | 240 to 510 MB | 10 s | 10 to 13% |
| Only the second fix | 20 to 72 MB | 3.8 s | 8 to 10% |
| With the first too | 11 to 18 MB | 0.8 s | 3 to 6% |

What grew was the requests that waited for room, with their data. A server takes at most 128 MiB of those.

Ten real servers with 150 MB then took up to 40 operations a second, on 32 cores with a load near 100. In the first 90 s at their reserve, 42 of some 760 operations failed before the fixes, and 1 of some 1,450 after. Servers ended at up to 138 and 126 MB, in one run each.

**Left.** Saves still waited up to 22 s there. They wait for a whole pass of settling and cleaning, with all its syncs. It has no expected failure: in the simulator, with 250 held versions and 30 ms for each job of the disk, a save waited only 3 s. The runs were too short to reach 260 MB, and before the fixes too the servers were idle within 30 s of the load's end. So that these causes explain those two figures is inferred.

**Tried in vain:** freeing up to 8 MiB more than a save asks for. On real servers it changed nothing that showed.

**Cost.** One more sync when the shelf is written. Where versions are large, a full disk keeps up to an eighth of its shelf dead, where it kept a 32nd.

**Tests:** `test_making_room_does_not_rewrite_the_shelf_again_and_again` and the one after it in `tests/versions/test_small_disks.py`, and `test_keeping.py::test_history_gives_way_on_disks_that_fill`.
