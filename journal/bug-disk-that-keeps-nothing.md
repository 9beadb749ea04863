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

**Test.** `test_a_holder_is_replaced_if_its_disk_loses_the_same_chunks_again`.
