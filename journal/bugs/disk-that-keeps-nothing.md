# `status` said "All is well" of a disk that kept nothing

**How it showed.** One server's packs kept turning to zeros. It counted thousands of damaged places, fetched each share again onto the same disk, and reported it whole. The keeper's tools dropped the count.

| Sign of a failing disk | Verdict |
|---|---|
| Any damage | Among 900 hard disks some always have a bad sector, so the verdict would never be good |
| So many chunks, or files | One lost pack is thousands of both, and mending it works |
| **Chunks that were mended rot again, in three files** | Chosen. It is the direct evidence that repair is of no use there |

The server remembers losses for 256 files, those with the lowest indexes. My first version kept the latest, which a second pass over a large store would never meet again.

**Fix.** Such a server shows as `disk failing`, its shares are left out of the counts, both `doctor`s report a problem, and it asks to be replaced. Lesser damage is a note that names the server.
The verdict ends with a restart, and is found again if the disk is the same.

**A false verdict.** The first version took a chunk for mended if it was no longer marked as missing. But a full disk may fail to store the mark, and a read error that passes clears it.
One bad chunk in each of three files, found twice, then made a server hand over all that it had. Now only a chunk that has been written since its loss counts.
That is noted where every delta is saved. Noting it in repair's filling alone would miss a copy that is fetched anew, or overwritten by a member.
Rot among concurrent reads and writes was suspected too, but gave no false relapse in 180 simulated runs.

**Tests.** `test_a_holder_is_replaced_if_its_disk_loses_the_same_chunks_again` and `test_rot_that_is_found_twice_but_was_never_mended_condemns_no_disk`.
