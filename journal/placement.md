# Rings, balance and room

## The problem

`bench/real_size.py` said that after 15% of 900 servers vanish, the last file has seven shares after 99 h and ten after 308 h.
The survivors' uplinks could move the 974 TB in 141 h, so more than half of the time most of them were idle. Disks that differ by
up to half filled to between 56 and 112%, and after the storm 15% of the survivors were over full.

All three have one cause. Every group near a point of the ring has nearly the same holders and stand-ins. Where a storm happens to take
40% of a stretch, the few survivors there must supply all their groups, and their neighbours must store the result.

## Options

The model's own placement, 20 million files, 20 Mbit/s uplinks, seed 0, 8 samples a group and steps of an hour. Stand-ins were chosen
by least fill, and wait as in the product.

| Rings | Groups | Servers that share a council with one | Hours to 7 shares | To 10 | Fullest disk afterwards |
|---|---|---|---|---|---|
| 1 | 1,024 | 30 | 102 | 304 | 113% |
| 2 | 1,024 | 57 | 74 | 185 | 106% |
| 4 (chosen) | 1,024 | 108 | 37 | 176 | 99% |
| 4 | 2,048 | 111 | 38 | 167 | 99% |
| 8 | 2,048 | 193 | 23 | 170 | 99% |

Four is the least that meets 48 h. It costs three and a half times the connections and heartbeats, and splitting the groups moves 10% of
the shares instead of 4%. There are also more different sets of holders, so 0.8% of such storms lose some group instead of 0.4%. The
mean loss is the same, about 150 files.

The connections showed when a local grid starts. On 200 servers each took 0.7 s of processor time to get ready with one ring, and 1.2 s with
four. Much of that was polling neighbours that did not listen yet, so a local grid now starts its servers together. That gave 0.8 s, against
0.5 s for release 0.1.0 in the same minute. On a machine with 8 cores and a slow disk, 250 servers were up after 27 s with release 0.1.0,
40 s with one ring and 63 s with four; in memory, after 23 s and, with four rings, 38 s.

**Decoding once** was not built. One stand-in would rebuild all of a file's missing shares and pass them on. By arithmetic that helps the
last shares more than the seventh: on one ring, a survivor with six endangered groups of four or five holders must still upload about
830 GB, which is 92 h. With four rings both targets are met without it.

The model was checked against a real storm: `bench/repair.py storm` killed 9 of 40 servers that held 640 files of 512 KiB, each limited to
100 kB/s. That run still counted a share from the moment its first chunks arrived, which flatters it by at most the shares in progress.

| Files with | Model at 85 s | Real at 85 s | Model at 165 s | Real at 165 s |
|---|---|---|---|---|
| 6 shares | 0 | 2 | 0 | 0 |
| 7 | 212 | 225 | 73 | 69 |
| 8 | 202 | 196 | 297 | 314 |
| 9 | 129 | 126 | 138 | 150 |
| 10 | 87 | 80 | 122 | 96 |

## Even disks

Four rings made equal disks *less* even, 56 to 91%, since each ring has only three groups for a server.

| Option | Verdict |
|---|---|
| Eight times the groups | Every restart would be 90 joins |
| Tune a weight for each server | Not built. A weight changes whole councils, and cannot shift load far along a ring |
| Sign the whole table into the roster | Not built. 86 kB, and as much again for the founders' table |
| Sign only exceptions: a holder and a stand-in of one group swap places | Chosen. Councils stay as they are, so nothing about safety changes |

The cooperative finds the swaps as shortest chains from a server with too many groups to one with room. A 1.5 TB disk among 3 TB ones
holds only 5.7 of 1,024 groups, so one more is 14 points. Grids with such disks therefore get twice the groups.

| Disks | Before | After |
|---|---|---|
| Equal | 70 to 84% | 77 to 84% |
| Differing by up to half | 56 to 112% | 76 to 85% |

## Room for a storm

80% becomes 94% when 15% of the disks go, so little is left to chance. With a flag for "full" and otherwise the nearest stand-in, up to 1.4%
of the survivors overflowed, to 113%. Servers now say how many more groups they have room for, up to four, counting the shares that they have
yet to copy. That leaves 0 to 2 of 765 over, by at most one group, where all of a group's stand-ins are full. Those files stay a share short
until servers are added.

Always taking the emptiest did a little better, but then a revocation would move the shares a second time, to the nearest.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Groups, rings and exceptions

Tracking ten servers for each of millions of files would be too much. So files fall into *groups* by the first bits of
their storage index, and all files of a group have the same holders. Ten servers have one group, and a larger grid has one
or two for each server, or twice that if some disks are much smaller than the rest. Groups and servers are points on a ring,
and a group ranks the roster's servers by distance divided by capacity.

Each quarter of the groups has its own ring, with the servers in another order. On a single ring, the few survivors of an unlucky
stretch would have to supply the repair of all their groups at once. With four, a server shares councils with about 110 others,
on a grid of any size; more if it is very large, or in a zone that has few servers. A grid that release 0.1.0 founded keeps its one
ring.

The rings give a server only roughly its part: a disk that should hold 12 groups may get 16. So whenever the servers change, the
cooperative moves single groups from such a server to another councillor, and signs those exceptions into the roster
(`protocol/membership/balance.py`). At a mean of 80%, every disk is then 75 to 85% full, unless it is too small for eight groups.
A new server takes its own part, and little else moves. When the number of servers passes a power of two the groups split, which
moves about a tenth of the shares once.

The same exceptions keep *handicapped* servers to three of a group's ten, so that seven acknowledgements never depend on them (`handicaps.py`). Each roster gives the handicap `closed` to servers that have
[introducers](../docs/design.md#closed-servers). Zones count first, and a council with fewer than seven others takes more. Stand-ins are chosen by the same limit.
