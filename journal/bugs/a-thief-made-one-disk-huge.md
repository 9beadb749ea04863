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
