# A thief of the keeper's key erased history by making one disk huge

Servers [remember lowered quotas and disks](a-thief-lowered-quotas-and-borrowed-an-approval.md), so the next question was what
else in a roster can make earlier versions give way. It was found by reading every use of a server's capacity.

Above 33 servers, a holder estimates a member's history from a sample of 32, and scaled the sum by the capacity of the whole grid
over that of the sample. The keeper's key alone can raise a capacity. With one huge disk outside the sample, every member seemed
far over the allowance, and versions gave way five minutes later. Each new roster draws a new sample, so the thief could repeat it.
On 40 simulated servers, one such roster cost several of a file's ten holders a version.

| Option | Verdict |
|---|---|
| A larger disk needs the trustees | Volunteers often add room, and three people would have to sign each time |
| Remember the former capacities for 31 days | A patient thief would wait, since a raised size stays in force |
| **The scale is at most the number of servers over 32** | Chosen. The sample is uniform, so that scale is right on average whatever the sizes. It only ever lowers the estimate, which keeps more |

Quotas still use the capacities, since the thief can refuse every save anyway. A thief who steers all files to a few servers of a
very large grid can still make a rare sample, which has four of them, too high.

## A made-up key hid a lowering

The same reading found a second way. A quota can stand in the list, under the first 12 bytes of the member's key, or in the roster
itself, under the whole key. To find what was lowered, servers merged both by those 12 bytes. So a thief could lower a member's quota
and add a made-up key with the same start and the former amount. That entry won the merge, and no lowering was noted.
The list and the roster's own quotas are now compared apart, each by the keys under which they are looked up.
