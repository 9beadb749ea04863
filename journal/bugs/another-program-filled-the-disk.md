# A disk that another program had filled was worse than a full one

**Seen.** By the project's own tests, and listed among the known issues. On four such disks small edits soon failed, files whose edits had failed could not be read, `rm` ran out of room, and a restarted server stayed `catching up`.

**Cause.** A store that fills its own disk stops growing with a fifth left. That fifth was only counted, never taken, so another program could have it. What remained was the ballast, of 128 kB to 32 MB, which refused edits used up by their claims and rows.

**Cure.** `store/reserve.py` really takes room: a quarter of what the store uses and what its logs and cleaner need, from 8 MB to 1 GB. The store counts it as free, and any write that meets a full disk gets some of it. It stays within the volunteer's limit and a sixteenth of the free disk. On a full disk it takes back what the store frees, but not what the volunteer does.

With real servers, four of them on a tmpfs of 400 MB that `cat /dev/zero` then filled, and 45 small files (one run each):

| | 0.8.0 | Now |
|---|---|---|
| Four rounds of small edits | 43 of 180 worked | All |
| Reads, after 20 appends had failed | 6 unavailable | All |
| `rm` | Outcome unknown | Worked |
| Restoring that name | Refused | Outcome unknown |
| A restart | Not ready after four minutes | Ready in 5 s |

**What failed.** A first sketch gave every store a reserve at once, of a quarter of its size without bound. It never shrank and ignored the volunteer's limit, and 35 of 108 tests about disks failed, most on a store's size. Now a server takes it 10 s after its start. A local grid takes none, since its servers share one disk. Nor do simulated servers unless a test asks, so the older tests of filled disks show what happens once the reserve is gone.

**Cost.** Up to 1 GB of the volunteer's disk, written once.

**Still open.** A program that takes every byte as it comes free wears the reserve down. And two faults are those of any four full disks: a save that grows a file reaches six holders, so that file takes no edit until there is room, and a directory's first trash cannot be made.

**Tests.** `store/test_reserve.py` and `simulation/test_reserve.py`.
