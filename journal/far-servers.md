# Giving far servers at most three slots: not built

**Idea.** A save waits for its seventh holder. In the field 30% of servers are far, so about a third of groups have four or more, and every save there is slow.
Closed servers already get at most three slots, and the same mark could be put on far or stalling ones.

**Trial.** `bench/far_servers.py` marks them, runs the product's balancer, and draws 30,000 rounds with the field's distances, losses and stalls, and one server in 30 away. It is computed, not run on processes.
One round's median / p90 / p99, in ms:

| Servers, seed | No mark | All far servers marked | Fullest disk over the mean, either way |
|---|---|---|---|
| 30, 1 | 72 / 112 / 120 | 70 / 103 / 120 | 1.03 |
| 30, 2 | 74 / 118 / 134 | 67 / 112 / 129 | 1.03 |
| 30, 3 | 72 / 127 / 131 | 72 / 127 / 131 | 1.03 |
| 300, 1 | 74 / 115 / 265 | 73 / 109 / 130 | 1.05 |
| 300, 2 | 74 / 117 / 134 | 73 / 114 / 133 | 1.05 |

Marking only the 5% at 250 ms, or only the shingled disks, changed none of these figures.

**Why so little.** We expected the far groups to vanish. But with 30% marked, every group has exactly three far holders and seven near ones. Any one of those that is away, stalled or short of a packet
then makes a far one the seventh, and that happens in about three rounds in ten. Before, many groups had near holders to spare. A limit of two would help, and would leave a third of the far disks empty.
The one large gain, at 300 servers, is where 1% of rounds had just reached a server at 250 ms.

**Decision.** Not built. Filling stays even, but the gain is at most a tenth outside that case. It also needs "far" to mean the same for all members: for one with other distances, no figure moved by over 3 ms.
