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

**Left.** Saves still waited up to 22 s there. They wait for a whole pass of settling and cleaning, with all its syncs. The runs were too short to reach 260 MB, and before the fixes too the servers were idle within 30 s of the load's end. So that these causes explain those two figures is inferred.

The waits repeat. On a machine with a load over 200, real servers' slowest save took 8 to 12 s, and 1.4 s on roomy disks. Two thirds of their passes' time went to copying what was live on the shelf.
In the simulator, with 30 ms for each job's result and eight writers, it takes 18.9 s, and 0.3 s on a roomy disk. With 100 ms, 5 of 80 saves fail. The expected failure is in `tests/versions/test_limits.py`.

| Tried in vain | The slowest save |
|---|---|
| Freeing up to 8 MiB more than a save asks for | No change showed on real servers |
| A save goes on as soon as there is room, before the pass ends | 18.9 s, and 14.8 s on real servers. None failed with 100 ms |
| With that, room is made between the files of a pass too | 16.4 s |
| Packs are emptied only once a third is dead | 19.2 s |

**Cost.** One more sync when the shelf is written. Where versions are large, a full disk keeps up to an eighth of its shelf dead, where it kept a 32nd.

**Tests:** `test_making_room_does_not_rewrite_the_shelf_again_and_again` and the one after it in `tests/versions/test_small_disks.py`, and `test_keeping.py::test_history_gives_way_on_disks_that_fill`.

## Did files lose their previous versions through these fixes?

A tester of them found that 13 of 32 files had, after 372 saves on full disks, against one before. The earlier build had taken 70 s for those saves, and this one 17 s.
Versions that lie close together give way first, and the previous one has no guard. So the same load was run at a set pace, on real servers with 50 MB, once each:

| Servers | Readable, of about 610 | Their size | Files without the previous version | The order of giving way |
|---|---|---|---|---|
| With the fixes | 228 | 75 MB | 16 | Exact: all of the lower ranks went, and none of the higher |
| Before them, which fell behind the pace | 224 | 73 MB | 11 | Nearly so |
| 0.6.0 | 102 | 30 MB | 1 | None: 26 of the 31 of the highest rank were gone |

So it is the rule, and no regression.

That tester also saw one version of 139 go after all servers were killed and started as 0.6.0. In seven such runs none went. Each holder cuts at its own version, so some at the margin were on only three to nine holders. One more cut can hide such a version, which is the likely cause.
