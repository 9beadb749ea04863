# Scattered rot on every disk lost earlier versions

**How we knew.** The audit spoilt 1% of the sectors of all ten disks at once. Every current file survived, but earlier versions became unavailable.

**Cause.** Everything on the shelf had one checksum. A blob of 64 records has 185 sectors, so at that rate five in six were lost whole. One sector in a list cost all of a file's versions.
Reading the code showed two more. A frame of the table has up to 128 sectors in each mirror, and its loss cost all later ones. And one rotten record in a held copy kept its 63 neighbours off the shelf.

| Part | Now | Not chosen |
|---|---|---|
| Records | Lie between two mirrors of their leaves. A refusal names just the rotten ones, and the scrubber lays a lost tip over each, for repair to fill | Blobs of 8 records: a fifth would still be lost. A checksum for each record: its neighbours would have no proof |
| Headers, undos, lists | Pieces of 128 bytes, with eight spares to a stripe | The store's cells, which take about twice as much for a header. Two copies side by side, which one sector can both hit |
| The table | Cells with up to four spares, from either mirror | |

**Cost.** 4.3% more for records, and 1 kB more for each version's header. A list takes twice its length, and at least 1 kB more. The table takes half as much again.

**Left.** A whole 4 KiB block can still take a short list, as it takes three records. Repair then brings that file's versions back to that server.

**The audit still failed afterwards.** That run also empties or rolls back six disks within 25 s, faster than history is repaired. On its disks, rot had cost single records. But 122 of 1,370 versions were down to
four holders or fewer, and about 40 had a chunk with under three shares. Started again, the servers took the versions on all ten from 299 to 822 in 200 s, on a loaded machine.

**Tests.** `tests/versions/test_rot.py`.
